// Package execute runs planned batches on the probers: it stages, releases and
// checks each one within the message budget, and collects the observations.
//
// The package performs no I/O and is not safe for concurrent use. Its caller
//  1. passes heartbeats and saved observations to the Fleet,
//  2. calls Executor.Step every few milliseconds,
//  3. saves the result of Executor.TakeStateChanges on a majority of coordinators,
//  4. and only then sends the result of Fleet.TakeCommands.
//
// That order lets a new leader account for every message that its predecessor
// authorized. Parameters named now are readings of the local monotonic clock.
package execute

import (
	"math"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/serve/status"
)

// Executor runs the batches of one sweep.
type Executor struct {
	fleet  *Fleet
	sweep  measurement.Sweep
	anchor clock.Anchor
	ledger *budget.Ledger
	pacer  *budget.Pacer
	// quietUntil is when the messages of earlier leaders and sweeps, other than
	// those of the restored flights, stop counting against the budget.
	quietUntil time.Time
	// obsoleteKeys is the saved state of earlier sweeps. It stays saved until
	// quietUntil, so that a successor that starts before then waits too.
	obsoleteKeys []string
	placement    placement
	// flights holds renewals and batches. The batches are ordered by ID, and only the
	// last one can be unreleased.
	flights      []*flight
	scopeChanged bool
	// stragglerCounts holds, for each peer, the number of consecutive releases
	// that did not reach it by gossip.
	stragglerCounts []int
	// preparationTime is a decaying maximum of the time from a plan request to complete staging.
	preparationTime time.Duration
	// channels is the pool of exclusive channels, oldest first.
	channels                       []*channel
	channelsSavedAt, lastRenewalAt time.Time

	counters     counters
	stateChanges map[string]any
	outcomes     []Outcome
}

// Outcome is the end of a planned batch. Result is nil if it was abandoned.
type Outcome struct {
	Batch  measurement.BatchID
	Result *measurement.Result
}

// PlanRequest holds the constraints of the next batch.
type PlanRequest struct {
	measurement.Constraints
	// EarlyHits holds the hits that batches without a result reported since the last request.
	// They are not saved, so they may guide planning but are never evidence.
	EarlyHits   map[measurement.BatchID][]measurement.Probe
	requestedAt time.Time
	// channel is nil for an open batch.
	channel *channel
}

// ApplyRosterChange adds and removes peers. The change must be saved already.
func (e *Executor) ApplyRosterChange(change measurement.RosterChange, now time.Time) {
	e.placement.applyRosterChange(change, now)
	e.stragglerCounts = append(e.stragglerCounts, make([]int, len(change.Joined))...)
	if f := e.getUnreleasedFlight(); f != nil {
		f.peers = append(f.peers, make([]peerProgress, len(change.Joined))...)
	}
}

// GetPlanRequest returns false unless the next batch should be planned now. That
// is as late as its release allows, because the plan gains from more early hits.
// With preferExclusive the batch is exclusive whenever that is possible.
func (e *Executor) GetPlanRequest(preferExclusive bool, now time.Time) (PlanRequest, bool) {
	if e.getUnreleasedFlight() != nil || !e.placement.isStable(now) || now.Before(e.quietUntil) {
		return PlanRequest{}, false
	}
	shape := e.pacer.ChooseShape(e.placement.layerCapacity)
	if e.pacer.EstimateReleaseTime(shape).Sub(now) > e.preparationTime {
		return PlanRequest{}, false
	}
	request := PlanRequest{EarlyHits: map[measurement.BatchID][]measurement.Probe{}, requestedAt: now}
	if preferExclusive {
		if request.channel = e.chooseChannel(now); request.channel == nil && e.isChannelImminent(now) {
			return PlanRequest{}, false
		}
	}
	request.Batch, request.Shape, request.IsExclusive = e.counters.LastBatch+1, shape, request.channel != nil
	for _, f := range e.flights {
		if !f.closed {
			request.EarlyHits[f.Batch.ID] = f.earlyHits
		}
		f.earlyHits = nil
	}
	for peer, listed := range e.placement.roster.Listed {
		if listed && (!e.placement.canStage(peer, shape.LayerCount) || request.IsExclusive && !request.channel.isUsableAt(peer)) {
			request.Unavailable = append(request.Unavailable, measurement.PeerIndex(peer))
		}
	}
	return request, true
}

// AddPlan starts to stage plan, which answers request.
func (e *Executor) AddPlan(request PlanRequest, plan measurement.Plan, now time.Time) {
	e.counters.LastBatch = request.Batch
	record := flightRecord{Batch: measurement.Batch{Plan: plan, ID: request.Batch, Sweep: e.sweep.ID, PeerCount: len(e.placement.roster.Peers)}}
	var earliestReleaseAt time.Time
	if c := request.channel; c != nil {
		record.Batch.Members, record.Slot = c.Members, e.takeSlot(c, len(plan.Layers), now)
		c.renewedAt, earliestReleaseAt = now, c.exclusiveAt
	}
	f := e.addFlight(record, now)
	f.requestedAt, f.earliestReleaseAt = request.requestedAt, earliestReleaseAt
	e.saveFlight(f)
}

// Step advances all batches and queues the resulting commands.
func (e *Executor) Step(now time.Time) {
	for _, m := range e.fleet.members {
		for _, update := range m.updates {
			e.applyUpdate(m, update, now)
		}
		m.updates = nil
	}
	e.fleet.updateHealth(now)
	e.placement.update(e.fleet, e.sweep.ID, e.updateGrants(now), now)

	if now.After(e.quietUntil) {
		for _, key := range e.obsoleteKeys {
			e.stateChanges[key] = nil
		}
		e.obsoleteKeys = nil
		for _, f := range e.flights {
			if f.release != nil {
				e.completeRelease(f, now)
				e.startCheck(f, now)
			}
		}
		e.closeFlights(now)
		if f := e.getUnreleasedFlight(); f != nil {
			e.stageAndRelease(f, now)
		}
		e.stepRenewals(now)
		e.saveRemainingWaits(now)
	}
	e.removeFinishedFlights(now)
	e.sendState()
}

// TakeOutcomes returns the batches that ended since the last call, in release
// order. The caller saves each result and then calls MarkSaved.
func (e *Executor) TakeOutcomes() []Outcome {
	outcomes := e.outcomes
	e.outcomes = nil
	return outcomes
}

// MarkSaved records that the result of batch is saved.
func (e *Executor) MarkSaved(batch measurement.BatchID) { e.findFlight(batch).finished = true }

// IsIdle reports whether every planned batch has been abandoned or saved.
func (e *Executor) IsIdle() bool {
	return len(e.outcomes) == 0 && !slices.ContainsFunc(e.flights, func(f *flight) bool { return !f.finished && !f.IsRenewal })
}

// Stop ends all batches without a result. Later steps only complete their
// releases. It reports whether those, and all grants but stalled ones, have settled.
func (e *Executor) Stop(now time.Time) bool {
	e.sweep.Settings.ExclusiveChannels, e.channels = false, nil // later steps retain and renew no channel
	isSettled := true
	for _, f := range e.flights {
		f.closed, f.finished = true, true
		isSettled = isSettled && (f.release == nil || e.pacer.IsSettled(f.release, now))
		for _, g := range f.grants {
			isSettled = isSettled && g.stalled
		}
	}
	return isSettled
}

// CountProbesInFlight returns the number of markers that are released and not yet checked.
func (e *Executor) CountProbesInFlight() int {
	count := 0
	for _, f := range e.flights {
		if f.release != nil && !f.isChecked() {
			for _, layer := range f.Batch.Layers {
				count += len(layer.Sources)
			}
		}
	}
	return count
}

// CountAvailablePeers returns the number of peers that a prober can reach.
func (e *Executor) CountAvailablePeers() int { return e.placement.availableCount }

// IsLost reports whether peer is unreachable, and no recent failure of probers explains that.
func (e *Executor) IsLost(peer measurement.PeerIndex, now time.Time) bool {
	p := &e.placement
	return !p.isAvailable(int(peer)) && now.Sub(p.lostAt[peer]) > reconnectTimeout/2 && now.Sub(p.proberFailureAt) > reconnectTimeout
}

// GetBudget returns the current use of the budget.
func (e *Executor) GetBudget(now time.Time) status.Budget {
	return status.Budget{
		Limit: e.sweep.Settings.Budget, CreditsInUse: e.ledger.GetPeakUse(now),
		LayersPerBatch: e.pacer.ChooseShape(e.placement.layerCapacity).LayerCount,
	}
}

func (e *Executor) applyUpdate(m *member, update timedUpdate, now time.Time) {
	f := e.findFlight(update.Batch)
	if f == nil {
		return
	}
	if update.Kind == control.UpdateHit && f.release != nil {
		f.release.RecordHit(update.latestAt)
		f.earlyHits = append(f.earlyHits, update.Hits...)
	}
	for _, peer := range update.Peers {
		if peer < 0 || int(peer) >= len(f.peers) {
			continue
		}
		switch progress := &f.peers[peer]; update.Kind {
		case control.UpdateStaged:
			progress.staged = true
		case control.UpdateReleased:
			if !progress.released && f.release != nil {
				progress.released, f.progressAt = true, now
				f.release.RecordEcho(update.latestAt)
			}
		case control.UpdateAnswered, control.UpdateFailed:
			e.settleWrite(f, m, update, peer, now)
		case control.UpdateHit:
		}
	}
}

// sendState queues the scope when it changed, and everything that a new session lacks.
func (e *Executor) sendState() {
	var batches []measurement.BatchID
	for _, f := range e.flights {
		batches = append(batches, f.Batch.ID)
	}
	for _, m := range e.fleet.members {
		if m.heardAt.IsZero() {
			if m.command != nil { // the prober's scope may still be that of another sweep
				m.command = &control.Command{Acknowledged: m.command.Acknowledged}
			}
			continue
		}
		if e.scopeChanged || m.needsState {
			m.getCommand().Scope = &control.Scope{
				Sweep: e.sweep.ID, Rules: e.sweep.Settings.Rules, Batches: batches, ClockOrigin: e.anchor.Convert(m.clockOrigin),
			}
		}
		if m.needsState {
			for _, f := range e.flights {
				f.repeatCommands(m)
			}
		}
		m.needsState, m.idle = false, false
	}
	e.scopeChanged = false
}

func (e *Executor) addFlight(record flightRecord, now time.Time) *flight {
	if record.Slot.Channel == 0 {
		// The time of the sweep's start, or of a later restore, makes the channel unique.
		unixTime := max(uint64(e.sweep.StartedAt.Unix())&math.MaxUint32, uint64(record.Batch.ID)>>32)
		record.Slot.Channel = unixTime<<32 | uint64(record.Batch.ID)&math.MaxUint32
	}
	f := &flight{
		flightRecord: record, watch: control.NewWatch(&record.Batch, record.Slot),
		peers: make([]peerProgress, len(e.placement.roster.Peers)), grants: map[budget.GrantID]*grant{},
		plannedAt: now, progressAt: now,
	}
	f.shape = f.measureShape()
	e.flights, e.scopeChanged = append(e.flights, f), true
	for _, m := range e.fleet.members {
		m.getCommand().Watches = append(m.getCommand().Watches, f.watch)
	}
	return f
}

// removeFinishedFlights forgets the batches that can cause no further message.
func (e *Executor) removeFinishedFlights(now time.Time) {
	e.flights = slices.DeleteFunc(e.flights, func(f *flight) bool {
		isSettled := f.release == nil || e.pacer.IsSettled(f.release, now) || now.Sub(f.progressAt) > gossip.ChannelExpiry
		if !f.finished || len(f.grants) > 0 || !isSettled {
			return false
		}
		e.retainChannel(f, now)
		e.stateChanges[getFlightKey(f.Batch.ID)], e.scopeChanged = nil, true
		return true
	})
}

func (e *Executor) findFlight(id measurement.BatchID) *flight {
	if index := slices.IndexFunc(e.flights, func(f *flight) bool { return f.Batch.ID == id }); index >= 0 {
		return e.flights[index]
	}
	return nil
}

func (e *Executor) getUnreleasedFlight() *flight {
	if f := e.findFlight(e.counters.LastBatch); f != nil && f.release == nil && !f.finished {
		return f
	}
	return nil
}
