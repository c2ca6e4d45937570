package execute

import (
	"slices"
	"time"

	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

// checker has the probers query the peers of each batch, and collects their observations.
type checker struct {
	*batchQueue
	*savedState
	*releaseSchedule
	sweep     *measurement.Sweep
	anchor    *clock.Anchor
	placement *fleet.Placement
}

func (c checker) startChecks(now time.Time) {
	index := slices.IndexFunc(c.batches, func(b *batch) bool { return b.State < source.Checking })
	if index < 0 || c.batches[index].State != source.AwaitingHits || !c.placement.IsStable(now) {
		return
	}
	// A hit is a proof only if the leader has heard of it before it sends the check.
	b, hitTime := c.batches[index], min(c.record.Tail.GetLateness(now)*11/10, c.sweep.Settings.AbsenceHorizon)
	overdue := min(now.Sub(b.spreadEndAt), now.Sub(b.markers.endAt)) - hitTime - c.fleet.GetEchoUncertainty() - timing.HeartbeatInterval
	window := c.findSendWindow(now)
	isNearWave := window.NotBefore.Sub(now) > c.getReleaseLead() ||
		len(c.listUnreleased()) > 0 && c.estimateNextStart(nil, now).Sub(now) < c.getReleaseLead()+timing.WaveTime
	if overdue < 0 || isNearWave && overdue <= timing.MaxCheckDelay {
		return
	}
	c.startCheck(b, window, now)
}

// startCheck sends the check to all probers at one moment, so that every
// heartbeat received so far causally precedes all of its queries.
func (c checker) startCheck(b *batch, window fleet.SendWindow, now time.Time) {
	b.enterState(source.Checking, now)
	b.Batch.CheckedAt, b.Checks = c.anchor.Convert(now), map[string]checkRecord{}
	for _, earlier := range c.batches {
		if earlier.Batch.ID <= c.record.LastHorizonBatch || earlier.State == source.Finished {
			continue
		}
		if earlier == b || earlier.spreadEndAt.IsZero() || now.Sub(earlier.spreadEndAt) < c.sweep.Settings.AbsenceHorizon+c.fleet.GetEchoUncertainty() {
			break
		}
		b.Batch.HorizonBatches = append(b.Batch.HorizonBatches, earlier.Batch.ID)
		c.recordHorizon(earlier)
	}
	for _, prober := range c.fleet.Probers {
		if prober.IsHeardWithin(timing.ReassignTimeout, now) {
			b.Checks[prober.Name] = checkRecord{Incarnation: prober.Incarnation, Cutoff: prober.Heartbeat.Time, MinEpoch: prober.Heartbeat.SweepJoinedAt}
			notBefore, answerBy := prober.ConvertWindow(window, now)
			b.sendCheck(prober, notBefore, answerBy)
		}
	}
	c.saveBatch(b)
}

func (c checker) recordHorizon(b *batch) {
	c.record.LastHorizonBatch, c.changes[state.SweepKey] = b.Batch.ID, &c.record
	if b.IsRestored { // its late hits may not have been timed
		return
	}
	c.record.Tail.AgedBatchCount++
	for peer, count := range b.roles.sinkCounts {
		if b.hasPeer(measurement.PeerIndex(peer)) && b.peers[peer].isReleased {
			c.record.Tail.AgedRoleCount += max(0, int(count)-b.peers[peer].hit.Count())
		}
	}
}

// AddObservation adds a saved observation to its batch. It ignores one that is
// late, repeated, or not a valid answer to the batch's check.
func (e *Executor) AddObservation(observation *measurement.Observation) {
	b := e.findBatch(observation.Batch)
	if b == nil || b.State != source.Checking || b.hasObservation(observation.Prober) {
		return
	}
	check, found := b.Checks[observation.Prober]
	if found && check.Incarnation == observation.Incarnation && observation.Epoch >= check.MinEpoch && observation.Validate(&b.Batch) == nil {
		b.observations = append(b.observations, observation)
	}
}

// closeBatches emits the results of the oldest batches that wait for no observation.
func (c checker) closeBatches(now time.Time) {
	for _, b := range c.batches {
		if b.State > source.Checking {
			continue
		}
		if b.State < source.Checking || now.Sub(b.EnteredAt) < timing.ObservationTimeout && c.expectsObservation(b, now) {
			return
		}
		result := &measurement.Result{Batch: new(b.Batch), Observations: b.observations}
		for _, observation := range b.observations {
			result.Batch.Observations = append(result.Batch.Observations, observation.ID())
		}
		c.outcomes, b.observations = append(c.outcomes, Outcome{Batch: b.Batch.ID, Result: result}), nil
		c.pool.RecordResult(b.Slot.Channel, result, now)
		b.enterState(source.Saving, now)
	}
}

func (c checker) expectsObservation(b *batch, now time.Time) bool {
	for name, check := range b.Checks {
		if prober := c.fleet.FindProber(name, check.Incarnation); prober != nil && prober.IsObserving(now) && !b.hasObservation(name) {
			return true
		}
	}
	return false
}

// MarkSaved records that the result of a batch is saved.
func (e *Executor) MarkSaved(saved *measurement.Batch, now time.Time) {
	for _, b := range e.batches {
		if slices.Contains(saved.HorizonBatches, b.Batch.ID) {
			b.enterState(source.Finished, now)
		} else if b.Batch.ID == saved.ID && b.State == source.Saving {
			b.enterState(source.AwaitingHorizon, now)
		}
	}
}

func (b *batch) hasObservation(prober string) bool {
	return slices.ContainsFunc(b.observations, func(o *measurement.Observation) bool { return o.Prober == prober })
}
