package leader

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
)

var errSessionClosed = errors.New("the connection has no open session")

// restoreFleet makes the probers of earlier terms known, so that the status lists a dead one.
func (l *Leader) restoreFleet(saved map[string][]byte) {
	for _, key := range slices.Sorted(maps.Keys(saved)) {
		if name, found := strings.CutPrefix(key, state.DrainedPrefix); found {
			l.fleet.Drained[name] = true
		} else if name, found := strings.CutPrefix(key, state.ProberPrefix); found {
			l.fleet.AddProber(control.Hello{Name: name, Region: string(saved[key])})
			l.savedProbers[name] = true
		}
	}
}

func (l *Leader) saveNewProbers() {
	changes := map[string][]byte{}
	for _, prober := range l.fleet.Probers {
		if !l.savedProbers[prober.Name] && !l.fleet.Drained[prober.Name] {
			changes[state.ProberPrefix+prober.Name], l.savedProbers[prober.Name] = []byte(prober.Region), true
		}
	}
	if len(changes) > 0 {
		l.saveState(changes, nil)
	}
}

// OpenSession registers a prober's connection, and closes any earlier one.
func (l *Leader) OpenSession(session control.Sender, hello control.Hello, now time.Time) error {
	if err := l.fleet.OpenSession(hello, now); err != nil {
		return err
	}
	if replaced := l.sessions[hello.Name]; replaced != nil {
		replaced.Close()
	}
	l.sessions[hello.Name] = session
	return nil
}

// CloseSession reports that a connection of the named prober has ended.
func (l *Leader) CloseSession(session control.Sender, name string) {
	if l.HasSession(session, name) {
		delete(l.sessions, name)
		l.fleet.CloseSession(name)
	}
}

// HasSession reports whether session is the open one of the named prober.
func (l *Leader) HasSession(session control.Sender, name string) bool {
	return l.sessions[name] == session
}

// HandleReport applies a report of the named prober. After an error, the caller closes the connection.
func (l *Leader) HandleReport(session control.Sender, name string, report *control.Report, receivedAt time.Time) error {
	switch {
	case !l.HasSession(session, name):
		return errSessionClosed
	case report.Heartbeat != nil:
		l.fleet.HandleHeartbeat(name, report.Heartbeat, receivedAt)
	case report.Cut != nil && l.run != nil && l.run.rounds != nil:
		l.run.rounds.HandleReport(name, report.Cut, receivedAt)
	case report.Observation == nil:
	case report.Observation.Prober != name:
		return fmt.Errorf("prober %q submitted an observation of prober %q", name, report.Observation.Prober)
	default:
		l.saveObservation(report.Observation)
	}
	return nil
}

// saveObservation acknowledges observation once a majority has synced it.
func (l *Leader) saveObservation(observation *measurement.Observation) {
	var savedID measurement.ObservationID
	l.startJob(nil, JobStore, func(ctx context.Context) (err error) {
		savedID, err = l.runtime.Store.SaveObservation(ctx, observation)
		return err
	}, func(time.Time) {
		l.fleet.Acknowledge(observation)
		if savedID != observation.ID() { // inference must not use content that differs from what its ID cites
			l.runtime.Logger.Warn("observation ID is in use for different content", "observation_id", observation.ID(), "saved_as", savedID)
		} else if l.run != nil {
			l.run.addObservations(observation)
		}
	})
}
