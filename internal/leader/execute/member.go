package execute

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
)

// A prober that has been silent for suspectTimeout gets no new
// grant. After takeoverTimeout its open grants are
// repeated by that prober. After reassignTimeout its peers move.
const (
	suspectTimeout  = 200 * time.Millisecond
	takeoverTimeout = 600 * time.Millisecond
	reassignTimeout = time.Second
	// maxTimeoutExtension limits how far a delay of most probers extends these timeouts.
	maxTimeoutExtension = 4 * time.Second
)

// A prober is overloaded while its lag exceeds both overloadLag and
// overloadFactor times the median, and for recoveryTime afterwards.
const (
	overloadLag    = 25 * time.Millisecond
	overloadFactor = 4
	recoveryTime   = 5 * time.Second
)

// maxClockDriftInverse bounds the relative drift of two clocks: 1 part in 1,000.
const maxClockDriftInverse = 1000

// member is the state of one prober's session.
type member struct {
	control.Hello
	connected bool
	// needsState is true until the session has received the leader's state.
	needsState bool
	idle       bool
	heartbeat  control.Heartbeat
	heardAt    time.Time
	// timeoutExtension extends the timeouts on silence.
	timeoutExtension time.Duration
	// clockOrigin is the local time at which the prober's clock read zero. It comes
	// from the exchange of roundTrip duration that ended at sampledAt.
	clockOrigin, sampledAt time.Time
	roundTrip              time.Duration
	// speed is 1, or less while the prober is overloaded.
	speed        float64
	overloadedAt time.Time

	usable     bitset.BitSet
	updates    []timedUpdate
	shard      []measurement.PeerIndex
	ownedCount int

	command       *control.Command
	commandSentAt time.Time
}

// timedUpdate is an update with an upper bound of its time on the local clock.
// The bound rests on causality alone, not on the estimate of the prober's clock.
type timedUpdate struct {
	*control.Update
	latestAt time.Time
}

func (m *member) handleHeartbeat(heartbeat *control.Heartbeat, commandSentAt, receivedAt time.Time) {
	roundTrip := receivedAt.Sub(commandSentAt) - (heartbeat.Time - heartbeat.CommandReceivedAt)
	if m.sampledAt.IsZero() || roundTrip <= m.roundTrip+receivedAt.Sub(m.sampledAt)/maxClockDriftInverse {
		m.clockOrigin, m.sampledAt, m.roundTrip = receivedAt.Add(-roundTrip/2-heartbeat.Time), receivedAt, roundTrip
	}
	if heartbeat.Usable != nil {
		m.usable = *heartbeat.Usable
	}
	for _, update := range heartbeat.Updates {
		if update != nil {
			m.updates = append(m.updates, timedUpdate{Update: update, latestAt: receivedAt.Add(min(0, update.At-heartbeat.Time))})
		}
	}
	m.heartbeat, m.heardAt = *heartbeat, receivedAt
}

func (m *member) isHeardWithin(timeout time.Duration, now time.Time) bool {
	return m.connected && now.Sub(m.heardAt) < timeout+m.timeoutExtension
}

func (m *member) updateSpeed(medianLag time.Duration, now time.Time) {
	threshold := max(overloadLag, overloadFactor*medianLag)
	switch {
	case m.heartbeat.Lag > threshold:
		m.overloadedAt = now
		// Halving moves peers in a few steps instead of on every heartbeat.
		for m.speed > threshold.Seconds()/overloadFactor/m.heartbeat.Lag.Seconds() {
			m.speed /= 2
		}
	case now.Sub(m.overloadedAt) > recoveryTime:
		m.speed = 1
	}
}

// getCommand returns the command that the prober gets next.
func (m *member) getCommand() *control.Command {
	if m.command == nil {
		m.command = &control.Command{}
	}
	return m.command
}
