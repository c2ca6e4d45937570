// Package fleet tracks the probers: their sessions, health and clocks, and the peers that each reaches.
package fleet

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/status"
	"gossipmap/internal/timing"
)

const maxProberCount = 1024

// steadyTime is how long after a failure or an overload both probers of a peer check it.
const steadyTime = 2 * time.Minute

// noPeers is immutable, like every set of a Prober.
var noPeers = bitset.New(0)

// Fleet is the leader's view of the probers during one term.
type Fleet struct {
	term      uint64
	startedAt time.Time
	// sweepStartedAt is zero until this leader loads its first sweep.
	sweepStartedAt time.Time
	// unsteadyUntil is the end of steadyTime, or of the silence of a prober.
	unsteadyUntil time.Time
	Probers       []*Prober
	byName        map[string]*Prober
	// Drained holds the names of the probers that get no peers.
	Drained map[string]bool
	// RequiredCount is the number of probers that the sweep needs.
	RequiredCount int
	// PathEpoch changes when a clock estimate does, and when a prober without peers gets some.
	PathEpoch int
	// MaxRoundTrip is the longest one to a responsive prober, and MaxLeg the highest control.Heartbeat.MaxLeg of those.
	MaxRoundTrip, MaxLeg time.Duration
	// Anomalies are for the executor to take.
	Anomalies []control.Anomalies
}

// NewFleet returns an empty fleet for a term that starts at now.
func NewFleet(term uint64, now time.Time) *Fleet {
	return &Fleet{term: term, startedAt: now, byName: map[string]*Prober{}, Drained: map[string]bool{}}
}

// AddProber makes a prober known without a session.
func (f *Fleet) AddProber(hello control.Hello) *Prober {
	if f.byName[hello.Name] == nil {
		f.byName[hello.Name] = &Prober{Hello: hello, usable: noPeers, appliedUsable: noPeers, shard: noPeers}
		f.Probers = append(f.Probers, f.byName[hello.Name])
	}
	return f.byName[hello.Name]
}

// GetEchoUncertainty bounds the time from the estimate of an echo to its true time.
func (f *Fleet) GetEchoUncertainty() time.Duration { return f.MaxRoundTrip/2 + f.MaxLeg }

// FindProber returns nil unless the given incarnation is the latest of the named prober.
func (f *Fleet) FindProber(name string, incarnation uint64) *Prober {
	if p := f.byName[name]; p != nil && p.Incarnation == incarnation {
		return p
	}
	return nil
}

// CountDialErrors returns the number of the responsive probers' missing peer connections for each error.
func (f *Fleet) CountDialErrors(now time.Time) map[string]int {
	counts := map[string]int{}
	for _, p := range f.Probers {
		if !p.IsHeardWithin(timing.ReassignTimeout, now) {
			continue
		}
		for cause, count := range p.dialErrors {
			counts[cause] += count
		}
	}
	return counts
}

// OpenSession registers a prober's connection, which replaces any earlier one.
func (f *Fleet) OpenSession(hello control.Hello, now time.Time) error {
	p := f.byName[hello.Name]
	switch {
	case p == nil && len(f.Probers) == maxProberCount:
		return fmt.Errorf("the limit of %d probers is reached", maxProberCount)
	case p == nil:
		p = f.AddProber(hello)
	case p.Incarnation != hello.Incarnation && p.IsHeardWithin(timing.ReassignTimeout, now):
		return fmt.Errorf("another prober is running with the name %q", hello.Name)
	}
	*p = Prober{Hello: hello, state: sessionNew, speed: 1, usable: noPeers, appliedUsable: p.appliedUsable, shard: noPeers}
	p.failedDials, p.losses = map[measurement.PeerIndex]bool{}, map[measurement.PeerIndex]connectionLosses{}
	return nil
}

// CloseSession marks a prober as disconnected.
func (f *Fleet) CloseSession(name string) { f.byName[name].state = sessionClosed }

// HandleHeartbeat applies a heartbeat that arrived at receivedAt in an open session.
func (f *Fleet) HandleHeartbeat(name string, heartbeat *control.Heartbeat, receivedAt time.Time) {
	p := f.byName[name]
	if p.handleHeartbeat(heartbeat, f.startedAt.Add(heartbeat.CommandSentAt), receivedAt); p.clockOrigin.Sub(p.epochOrigin).Abs() > maxClockShift {
		p.epochOrigin, p.epochRoundTrip = p.clockOrigin, p.roundTrip
		f.PathEpoch++
	}
	if f.discardStaleReports(p); p.Heartbeat.Anomalies != nil {
		f.Anomalies = append(f.Anomalies, *p.Heartbeat.Anomalies)
	}
}

// SetSweepStart makes the fleet ignore the reports about every sweep but the one with
// startedAt, including those that it has already received.
func (f *Fleet) SetSweepStart(startedAt time.Time) {
	f.sweepStartedAt = startedAt
	for _, p := range f.Probers {
		f.discardStaleReports(p)
	}
}

// discardStaleReports treats p as idle if its latest heartbeat is about another sweep.
func (f *Fleet) discardStaleReports(p *Prober) {
	if h := &p.Heartbeat; !f.sweepStartedAt.IsZero() && !h.SweepStartedAt.Equal(f.sweepStartedAt) {
		h.Sweep, h.SweepJoinedAt, h.Anomalies, p.Updates = 0, h.Time, nil, nil
		p.isRequired = false
		clear(p.failedDials)
		clear(p.losses)
	}
}

// Acknowledge accepts an observation that is saved, and tells its prober.
func (f *Fleet) Acknowledge(observation *measurement.Observation) {
	command := f.byName[observation.Prober].GetCommand()
	command.Acknowledged = append(command.Acknowledged, observation.ID())
}

// StepIdle makes the probers close their peer connections. It takes the place
// of Executor.Step while no sweep is running.
func (f *Fleet) StepIdle() {
	for _, p := range f.Probers {
		if p.state == sessionNew || p.state == sessionActive {
			p.GetCommand().Scope, p.state = &control.Scope{}, sessionIdle
		}
		p.Updates, p.shard, p.ownedCount, p.isOffloaded, p.disconnectedSince = nil, noPeers, 0, false, time.Time{}
	}
}

// TakeCommands returns the commands to send, by prober name. The caller first
// saves the result of Executor.TakeStateChanges.
func (f *Fleet) TakeCommands(now time.Time) iter.Seq2[string, *control.Command] {
	return func(yield func(string, *control.Command) bool) {
		for _, p := range f.Probers {
			if p.state != sessionClosed && (p.command != nil || now.Sub(p.commandSentAt) > timing.CommandInterval) {
				command := p.GetCommand()
				command.Term, command.IsFleetSteady = f.term, len(command.Checks) > 0 && now.After(f.unsteadyUntil)
				f.SetSendTime(command, now)
				if p.commandSentAt = now; !yield(p.Name, command) {
					return
				}
			}
			p.command = nil
		}
	}
}

// SetSendTime corrects the SentAt of a command that has waited for a save, so that the wait
// does not count as a delay of the path to its prober.
func (f *Fleet) SetSendTime(command *control.Command, now time.Time) {
	command.SentAt = now.Sub(f.startedAt)
}

// CountWorking returns the number of probers that can serve peers.
func (f *Fleet) CountWorking(now time.Time) int {
	return f.countProbers(func(p *Prober) bool { return f.isResponsive(p, now) && !p.hasHighLatency() && !p.hasNoConnections(now) })
}

// CountResponsive returns the number of probers that send heartbeats and are not drained.
func (f *Fleet) CountResponsive(now time.Time) int {
	return f.countProbers(func(p *Prober) bool { return f.isResponsive(p, now) })
}

func (f *Fleet) isResponsive(p *Prober, now time.Time) bool {
	return !f.Drained[p.Name] && p.IsHeardWithin(timing.ReassignTimeout, now)
}

func (f *Fleet) countProbers(predicate func(*Prober) bool) int {
	count := 0
	for _, p := range f.Probers {
		if predicate(p) {
			count++
		}
	}
	return count
}

// maxPreciseRoundTrip is twice the error that a clock estimate may add to the cluster time.
const maxPreciseRoundTrip = time.Second

// HasPreciseClock reports whether a responsive prober has a precise clock estimate. ListTimes then omits the others.
func (f *Fleet) HasPreciseClock(now time.Time) bool {
	return slices.ContainsFunc(f.Probers, func(p *Prober) bool {
		return p.IsHeardWithin(timing.ReassignTimeout, now) && p.roundTrip <= maxPreciseRoundTrip
	})
}

// ListTimes returns the responsive probers' estimates of now: two each by their
// wall clocks, and one by the cluster time that an earlier leader of sweep gave them.
func (f *Fleet) ListTimes(sweep measurement.SweepID, now time.Time) (wallTimes, clusterTimes []time.Time) {
	hasPreciseClock := f.HasPreciseClock(now)
	for _, p := range f.Probers {
		if !p.IsHeardWithin(timing.ReassignTimeout, now) || hasPreciseClock && p.roundTrip > maxPreciseRoundTrip {
			continue
		}
		elapsed := now.Sub(p.clockOrigin)
		for _, origin := range p.Heartbeat.WallOrigins {
			wallTimes = append(wallTimes, origin.Add(elapsed))
		}
		if p.Heartbeat.Sweep == sweep {
			clusterTimes = append(clusterTimes, p.Heartbeat.ClockOrigin.Add(elapsed))
		}
	}
	return wallTimes, clusterTimes
}

// GetPresencePeriod returns the latest control.StandingStatus.PresencePeriod of the probers of sweep.
func (f *Fleet) GetPresencePeriod(sweep measurement.SweepID) (period int64) {
	for _, p := range f.Probers {
		if p.Heartbeat.Sweep == sweep {
			period = max(period, p.Heartbeat.Standing.PresencePeriod)
		}
	}
	return period
}

// ListProbers returns the state of every known prober.
func (f *Fleet) ListProbers(now time.Time) []status.Prober {
	probers := []status.Prober{}
	for _, p := range f.Probers {
		state := status.ProberHealthy
		switch {
		case f.Drained[p.Name]:
			state = status.ProberDrained
		case !p.IsHeardWithin(timing.ReassignTimeout, now):
			state = status.ProberUnresponsive
		case p.hasHighLatency():
			state = status.ProberHighLatency
		case p.hasNoConnections(now):
			state = status.ProberNoConnections
		case p.hasMostlyFlappingConnections():
			state = status.ProberFlapping
		case p.speed < 1 || p.controlLatency > 0:
			state = status.ProberOverloaded
		}
		probers = append(probers, status.Prober{
			Name: p.Name, Region: p.Region, State: state, OwnedPeers: p.ownedCount, WitnessedPeers: int(p.shard.Count()) - p.ownedCount,
			Connections: int(p.usable.Count()), LagMilliseconds: p.Heartbeat.Lag.Seconds() * 1000,
		})
	}
	return probers
}

func (f *Fleet) getCapacity(p *Prober, now time.Time) float64 {
	if !f.isResponsive(p, now) || p.isOffloaded {
		return 0
	}
	return p.speed
}

// updateHealth compares each prober's lag and silence with the median, so that
// peers move only when another prober would serve them better. Moving them
// during a common overload adds connections to it, and can sustain it.
func (f *Fleet) updateHealth(now time.Time) {
	var lags, silences []time.Duration
	for _, p := range f.Probers {
		if silence := now.Sub(p.lastHeartbeatAt); p.state != sessionClosed && silence < timing.ReassignTimeout+timing.MaxTimeoutExtension {
			lags, silences = append(lags, p.Heartbeat.Lag), append(silences, silence)
		}
	}
	if len(lags) == 0 {
		return
	}
	slices.Sort(lags)
	slices.Sort(silences)
	f.MaxRoundTrip, f.MaxLeg = 0, 0
	f.offloadDelayedProbers(now)
	medianLag, medianSilence := lags[(len(lags)-1)/2], silences[(len(silences)-1)/2]
	for _, p := range f.Probers {
		p.timeoutExtension = min(timing.MaxTimeoutExtension, overloadFactor*(2*medianLag+max(0, medianSilence-timing.SuspectTimeout)))
		if p.updateSpeed(medianLag, now); p.speed == 1 && !p.isOffloaded && p.IsHeardWithin(timing.TakeoverTimeout, now) {
			f.MaxRoundTrip, f.MaxLeg = max(f.MaxRoundTrip, p.roundTrip, p.controlLatency), max(f.MaxLeg, p.Heartbeat.MaxLeg)
		}
		switch {
		case p.ownedCount == 0:
		case p.speed < 1 || p.isOffloaded || p.hasNoConnections(now) || !p.IsHeardWithin(timing.TakeoverTimeout, now):
			f.unsteadyUntil = now.Add(steadyTime)
		case !p.IsHeardWithin(timing.SuspectTimeout, now):
			f.unsteadyUntil = clock.GetLater(f.unsteadyUntil, now.Add(timing.SuspectTimeout))
		}
	}
}
