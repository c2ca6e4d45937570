package execute

import (
	"slices"
	"strings"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
)

const (
	// observationTimeout is how long a batch waits for a responsive prober's observation.
	observationTimeout = 6 * time.Second
	// A check stays releaseClearance away from the spread of any release, for at most
	// maxCheckDelay. Its queries would delay the echoes from which link delays are measured.
	releaseClearance = 200 * time.Millisecond
	maxCheckDelay    = time.Second
)

// startCheck sends the check to all probers at one moment, so that every
// heartbeat received so far causally precedes all of its queries.
func (e *Executor) startCheck(f *flight, now time.Time) {
	if f.isChecked() || f.checkAt.IsZero() || now.Before(f.checkAt) || !e.placement.isStable(now) {
		return
	}
	if now.Sub(f.checkAt) < maxCheckDelay && e.isNearRelease(now) {
		return
	}
	f.Batch.CheckedAt, f.checkAt, f.Checks = e.anchor.Convert(now), now, map[string]checkRecord{}
	for _, m := range e.fleet.members {
		if m.isHeardWithin(reassignTimeout, now) {
			f.Checks[m.Name] = checkRecord{Incarnation: m.Incarnation, Cutoff: m.heartbeat.Time}
			f.sendCheck(m)
		}
	}
	e.queryControlPeer(f, now)
	e.saveFlight(f)
}

func (e *Executor) isNearRelease(now time.Time) bool {
	return slices.ContainsFunc(e.flights, func(f *flight) bool {
		if f.release == nil {
			return !f.finished && !f.IsRenewal && e.pacer.EstimateReleaseTime(f.shape).Sub(now) < releaseClearance
		}
		return f.checkAt.IsZero() || now.Sub(f.release.LastEchoAt) < releaseClearance
	})
}

// ListExpectedObservations returns the IDs of the observations that batches without
// a result have requested. A new leader passes the saved ones to AddObservation.
func (c *Config) ListExpectedObservations() []measurement.ObservationID {
	var ids []measurement.ObservationID
	for key, data := range c.State {
		var f flightRecord
		if strings.HasPrefix(key, flightKeyPrefix) && codec.Unmarshal(data, &f) == nil && f.Batch.ID > c.LastResult { // New reports an error
			for name := range f.Checks {
				ids = append(ids, (&measurement.Observation{Sweep: c.Sweep.ID, Batch: f.Batch.ID, Prober: name}).ID())
			}
		}
	}
	slices.Sort(ids)
	return ids
}

// AddObservation adds a saved observation to its batch. It ignores one that is
// late, repeated, or not a valid answer to the batch's check.
func (e *Executor) AddObservation(observation *measurement.Observation) {
	f := e.findFlight(observation.Batch)
	if f == nil || f.closed || f.hasObservation(observation.Prober) {
		return
	}
	if check, found := f.Checks[observation.Prober]; found && check.Incarnation == observation.Incarnation && observation.Validate(&f.Batch) == nil {
		f.observations = append(f.observations, observation)
	}
}

// closeFlights emits the results of the oldest flights that wait for no observation.
func (e *Executor) closeFlights(now time.Time) {
	for _, f := range e.flights {
		if f.closed || f.finished || f.IsRenewal {
			continue
		}
		if !f.isChecked() || (now.Sub(f.checkAt) < observationTimeout && e.expectsObservation(f, now)) {
			return
		}
		batch := f.Batch
		for _, observation := range f.observations {
			batch.Observations = append(batch.Observations, observation.ID())
		}
		e.outcomes = append(e.outcomes, Outcome{Batch: batch.ID, Result: &measurement.Result{Batch: &batch, Observations: f.observations}})
		e.recordEchoes(f, now)
		f.closed, f.observations = true, nil
	}
}

func (e *Executor) expectsObservation(f *flight, now time.Time) bool {
	for name, check := range f.Checks {
		m := e.fleet.byName[name]
		if m != nil && m.Incarnation == check.Incarnation && m.isHeardWithin(reassignTimeout, now) && !f.hasObservation(name) {
			return true
		}
	}
	return false
}

func (f *flight) hasObservation(prober string) bool {
	return slices.ContainsFunc(f.observations, func(o *measurement.Observation) bool { return o.Prober == prober })
}
