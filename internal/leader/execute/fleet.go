package execute

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/status"
)

const (
	// commandInterval is the longest time between two commands to a prober.
	commandInterval = 500 * time.Millisecond
	maxProberCount  = 1024
)

// Fleet is the leader's view of the probers during one term.
type Fleet struct {
	term      uint64
	startedAt time.Time
	members   []*member
	byName    map[string]*member
	// Drained holds the names of the probers that get no peers.
	Drained map[string]bool
}

// NewFleet returns an empty fleet for a term that starts at now.
func NewFleet(term uint64, now time.Time) *Fleet {
	return &Fleet{term: term, startedAt: now, byName: map[string]*member{}, Drained: map[string]bool{}}
}

// OpenSession registers a prober's connection, which replaces any earlier one.
func (f *Fleet) OpenSession(hello control.Hello, now time.Time) error {
	m := f.byName[hello.Name]
	switch {
	case m == nil && len(f.members) == maxProberCount:
		return fmt.Errorf("the limit of %d probers is reached", maxProberCount)
	case m == nil:
		m = &member{}
		f.members, f.byName[hello.Name] = append(f.members, m), m
	case m.Incarnation != hello.Incarnation && m.isHeardWithin(reassignTimeout, now):
		return fmt.Errorf("another prober is running with the name %q", hello.Name)
	}
	*m = member{Hello: hello, connected: true, needsState: true, speed: 1}
	return nil
}

// CloseSession marks a prober as disconnected.
func (f *Fleet) CloseSession(name string) { f.byName[name].connected = false }

// HandleHeartbeat applies a heartbeat that arrived at receivedAt in an open session.
func (f *Fleet) HandleHeartbeat(name string, heartbeat *control.Heartbeat, receivedAt time.Time) {
	f.byName[name].handleHeartbeat(heartbeat, f.startedAt.Add(heartbeat.CommandSentAt), receivedAt)
}

// Acknowledge accepts an observation that is saved, and tells its prober.
func (f *Fleet) Acknowledge(observation *measurement.Observation) {
	command := f.byName[observation.Prober].getCommand()
	command.Acknowledged = append(command.Acknowledged, observation.ID())
}

// StepIdle makes the probers close their peer connections. It takes the place
// of Executor.Step while no sweep is running.
func (f *Fleet) StepIdle() {
	for _, m := range f.members {
		if m.needsState || !m.idle {
			m.getCommand().Scope = &control.Scope{}
		}
		m.needsState, m.idle, m.updates, m.shard, m.ownedCount = false, true, nil, nil, 0
	}
}

// TakeCommands returns the commands to send, by prober name. The caller first
// saves the result of Executor.TakeStateChanges.
func (f *Fleet) TakeCommands(now time.Time) iter.Seq2[string, *control.Command] {
	return func(yield func(string, *control.Command) bool) {
		for _, m := range f.members {
			if m.connected && (m.command != nil || now.Sub(m.commandSentAt) > commandInterval) {
				command := m.getCommand()
				command.Term, command.SentAt = f.term, now.Sub(f.startedAt)
				if m.commandSentAt = now; !yield(m.Name, command) {
					return
				}
			}
			m.command = nil
		}
	}
}

// CountWorking returns the number of probers that can take peers.
func (f *Fleet) CountWorking(now time.Time) int {
	count := 0
	for _, m := range f.members {
		if f.getCapacity(m, now) > 0 {
			count++
		}
	}
	return count
}

// ListTimes returns the responsive probers' estimates of now: two each by their
// wall clocks, and one by the cluster time that an earlier leader of sweep gave them.
func (f *Fleet) ListTimes(sweep measurement.SweepID, now time.Time) (wallTimes, clusterTimes []time.Time) {
	for _, m := range f.members {
		if !m.isHeardWithin(reassignTimeout, now) {
			continue
		}
		elapsed := now.Sub(m.clockOrigin)
		for _, origin := range m.heartbeat.WallOrigins {
			wallTimes = append(wallTimes, origin.Add(elapsed))
		}
		if m.heartbeat.Sweep == sweep {
			clusterTimes = append(clusterTimes, m.heartbeat.ClockOrigin.Add(elapsed))
		}
	}
	return wallTimes, clusterTimes
}

// ListProbers returns the state of every prober that connected in this term.
func (f *Fleet) ListProbers(now time.Time) []status.Prober {
	probers := []status.Prober{}
	for _, m := range f.members {
		state := status.ProberHealthy
		switch {
		case f.Drained[m.Name]:
			state = status.ProberDrained
		case !m.isHeardWithin(reassignTimeout, now):
			state = status.ProberUnresponsive
		case m.speed < 1:
			state = status.ProberOverloaded
		}
		probers = append(probers, status.Prober{
			Name: m.Name, Region: m.Region, State: state, OwnedPeers: m.ownedCount, WitnessedPeers: len(m.shard) - m.ownedCount,
			Connections: int(m.usable.Count()), LagMilliseconds: m.heartbeat.Lag.Seconds() * 1000,
		})
	}
	return probers
}

func (f *Fleet) getCapacity(m *member, now time.Time) float64 {
	if f.Drained[m.Name] || !m.isHeardWithin(reassignTimeout, now) {
		return 0
	}
	return m.speed
}

// updateHealth compares each prober's lag and silence with the median, so that
// peers move only when another prober would serve them better. Moving them
// during a common overload adds connections to it, and can sustain it.
func (f *Fleet) updateHealth(now time.Time) {
	var lags, silences []time.Duration
	for _, m := range f.members {
		if silence := now.Sub(m.heardAt); m.connected && silence < reassignTimeout+maxTimeoutExtension {
			lags, silences = append(lags, m.heartbeat.Lag), append(silences, silence)
		}
	}
	if len(lags) == 0 {
		return
	}
	slices.Sort(lags)
	slices.Sort(silences)
	medianLag, medianSilence := lags[(len(lags)-1)/2], silences[(len(silences)-1)/2]
	for _, m := range f.members {
		m.timeoutExtension = min(maxTimeoutExtension, overloadFactor*(2*medianLag+max(0, medianSilence-suspectTimeout)))
		m.updateSpeed(medianLag, now)
	}
}
