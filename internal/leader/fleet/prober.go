package fleet

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// A prober is overloaded while its lag exceeds both overloadLag and
// overloadFactor times the median, and for recoveryTime afterwards.
const (
	overloadLag    = 25 * time.Millisecond
	overloadFactor = 4
	recoveryTime   = 5 * time.Second
)

const (
	// maxClockShift is the change of a clock estimate, other than by drift, that starts a new Fleet.PathEpoch.
	maxClockShift = 15 * time.Millisecond
	// A change of up to 1 part in usualDriftInverse is drift while the round trip stays within maxRoundTripChange of the least in the epoch.
	usualDriftInverse  = 5000
	maxRoundTripChange = 5 * time.Millisecond
)

type sessionState uint8

const (
	sessionClosed sessionState = iota
	sessionNew                 // the prober lacks the leader's state
	sessionIdle                // it was told that no sweep is running
	sessionActive
)

// Prober is the state of one prober's session.
type Prober struct {
	control.Hello
	Heartbeat control.Heartbeat
	// Updates and AddedPeers, the new live peers of the shard, are for the executor to take.
	Updates    []Update
	AddedPeers []measurement.PeerIndex
	// SlowPeers and AddressIndexes are the latest of control.Heartbeat. They refer to Heartbeat.Sweep.
	SlowPeers, AddressIndexes map[measurement.PeerIndex]uint8
	// CutRound is the latest one that this session has got.
	CutRound *control.CutRound
	// OutageEndAt is when the prober was last heard after a silence.
	OutageEndAt time.Time

	state           sessionState
	lastHeartbeatAt time.Time
	// timeoutExtension extends the timeouts on silence.
	timeoutExtension time.Duration
	// clockOrigin estimates the local time at which the prober's clock read zero. It comes from
	// the exchange of roundTrip duration that ended at sampledAt. epochOrigin is its value
	// at the start of the Fleet.PathEpoch plus the drift since, and epochRoundTrip the least round trip since.
	clockOrigin, epochOrigin, sampledAt time.Time
	roundTrip, epochRoundTrip           time.Duration
	// speed is 1, or less while the prober is overloaded.
	speed        float64
	overloadedAt time.Time
	// controlLatency is 0 unless the control path is persistently slow. highLatencySince is the
	// start of the current series of slow heartbeats, or zero. highLatencyAt is when controlLatency was last set.
	controlLatency                  time.Duration
	highLatencySince, highLatencyAt time.Time
	// isOffloaded is true while the prober gets no peers because of controlLatency.
	isOffloaded bool
	// isRequired is true once the offloaded prober has reached a peer of this sweep that too few others reach.
	isRequired bool
	// disconnectedSince is zero unless the prober reaches none of its peers, although others do.
	disconnectedSince time.Time
	// hadConnections is true if usable was not empty at the last search for substitutes.
	hadConnections bool

	// appliedUsable and preference are what the placement has last seen of the prober.
	usable, appliedUsable *bitset.BitSet
	preference            float64
	appliedSlowPeers      map[measurement.PeerIndex]uint8
	shard                 *bitset.BitSet
	ownedCount            int
	dialErrors            map[string]int
	// failedDials accumulates control.Heartbeat.FailedDials.
	failedDials map[measurement.PeerIndex]bool
	losses      map[measurement.PeerIndex]connectionLosses

	command       *control.Command
	commandSentAt time.Time
}

// Update is a prober's update with an upper bound of its time on the local clock.
// The bound rests on causality alone, not on the estimate of the prober's clock.
type Update struct {
	*control.Update
	LatestAt time.Time
}

func (p *Prober) handleHeartbeat(heartbeat *control.Heartbeat, commandSentAt, receivedAt time.Time) {
	roundTrip := receivedAt.Sub(commandSentAt) - (heartbeat.Time - heartbeat.CommandReceivedAt)
	if p.sampledAt.IsZero() || roundTrip <= p.roundTrip+receivedAt.Sub(p.sampledAt)/timing.MaxClockDriftInverse {
		p.recordClockSample(receivedAt.Add(-roundTrip/2-heartbeat.Time), roundTrip, receivedAt)
	}
	p.recordControlLatency(max(roundTrip, p.commandSentAt.Sub(commandSentAt)-timing.CommandInterval), receivedAt) // the latter grows while no command arrives
	for _, peer := range heartbeat.FailedDials {
		p.failedDials[peer] = true
		p.recordLoss(peer, receivedAt)
	}
	if heartbeat.Usable != nil {
		p.usable, p.SlowPeers, p.AddressIndexes = heartbeat.Usable, heartbeat.SlowPeers, heartbeat.AddressIndexes
	}
	if heartbeat.DialErrors != nil {
		p.dialErrors = *heartbeat.DialErrors
	}
	for _, update := range heartbeat.Updates {
		if update != nil {
			age := max(0, heartbeat.Time-update.At)
			p.Updates = append(p.Updates, Update{update, receivedAt.Add(age/timing.MaxClockDriftInverse - age)})
		}
	}
	if receivedAt.Sub(p.lastHeartbeatAt) > timing.TakeoverTimeout {
		p.OutageEndAt = receivedAt
	}
	p.Heartbeat, p.lastHeartbeatAt = *heartbeat, receivedAt
}

// recordClockSample lets epochOrigin follow the drift, which changes the estimate and not its error.
func (p *Prober) recordClockSample(origin time.Time, roundTrip time.Duration, now time.Time) {
	if maxDrift := now.Sub(p.sampledAt) / usualDriftInverse; !p.sampledAt.IsZero() && (roundTrip-p.epochRoundTrip).Abs() <= maxRoundTripChange {
		p.epochOrigin = p.epochOrigin.Add(min(max(origin.Sub(p.epochOrigin), -maxDrift), maxDrift))
	}
	p.clockOrigin, p.sampledAt, p.roundTrip, p.epochRoundTrip = origin, now, roundTrip, min(p.epochRoundTrip, roundTrip)
}

// IsHeardWithin reports whether a heartbeat has arrived within timeout and its extension.
func (p *Prober) IsHeardWithin(timeout time.Duration, now time.Time) bool {
	return p.state != sessionClosed && now.Sub(p.lastHeartbeatAt) < timeout+p.timeoutExtension
}

// GetLease returns the duration of the prober's next lease.
func (p *Prober) GetLease() time.Duration {
	return timing.Lease + min(timing.MaxTimeoutExtension, p.timeoutExtension+p.controlLatency)
}

// EstimateTime converts a reading of the prober's clock to local time. Its error is at
// most half of the round trip, and constant within a Fleet.PathEpoch.
func (p *Prober) EstimateTime(reading time.Duration) time.Time { return p.clockOrigin.Add(reading) }

// GetEarliestTime is a lower bound of the local time of reading.
func (p *Prober) GetEarliestTime(reading time.Duration) time.Time {
	return p.EstimateTime(reading - p.roundTrip/2)
}

// EstimateReading is the inverse of EstimateTime.
func (p *Prober) EstimateReading(at time.Time) time.Duration { return at.Sub(p.clockOrigin) }

// SendWindow is a period over which probers spread their requests. The zero value means at once.
type SendWindow struct {
	// NotBefore delays the requests. ReportBy is when the leader should have the answers.
	NotBefore, ReportBy time.Time
}

// ConvertWindow returns control.Grant.NotBefore and AnswerBy. A time that has passed becomes 0.
func (p *Prober) ConvertWindow(window SendWindow, now time.Time) (notBefore, answerBy time.Duration) {
	if window.NotBefore.After(now) {
		notBefore = p.EstimateReading(window.NotBefore)
	}
	if window.ReportBy.After(now) {
		answerBy = p.EstimateReading(window.ReportBy) - p.roundTrip/2
	}
	return notBefore, answerBy
}

// NeedsState reports whether the prober is ready for the sweep's state and lacks it.
func (p *Prober) NeedsState() bool {
	return (p.state == sessionNew || p.state == sessionIdle) && !p.lastHeartbeatAt.IsZero()
}

// MarkActive records that the sweep's state is queued.
func (p *Prober) MarkActive() { p.state = sessionActive }

// IsActive reports whether the prober has the sweep's state, and so can take changes of it.
func (p *Prober) IsActive() bool { return p.state == sessionActive }

func (p *Prober) addLivePeer(peer measurement.PeerIndex) {
	p.GetCommand().Live, p.AddedPeers = append(p.GetCommand().Live, peer), append(p.AddedPeers, peer)
}

func (p *Prober) updateSpeed(medianLag time.Duration, now time.Time) {
	threshold := max(overloadLag, overloadFactor*medianLag)
	switch {
	case p.Heartbeat.Lag > threshold:
		p.overloadedAt = now
		// Halving moves peers in a few steps instead of on every heartbeat.
		for p.speed > threshold.Seconds()/overloadFactor/p.Heartbeat.Lag.Seconds() {
			p.speed /= 2
		}
	case now.Sub(p.overloadedAt) > recoveryTime:
		p.speed = 1
	}
}

// GetCommand returns the command that the prober gets next.
func (p *Prober) GetCommand() *control.Command {
	if p.command == nil {
		p.command = &control.Command{}
	}
	return p.command
}
