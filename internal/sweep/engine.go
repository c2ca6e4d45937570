// Package sweep is the state machine of one sweep: it plans batches, decides when to
// commit the instant and when to publish, and builds the snapshot. It performs no I/O
// and reads time only from events. stage.go has its stages and transitions.
package sweep

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/plan"
	"gossipmap/snapshot"
)

// Ready is what the driver of an Engine must do next. It is valid until the next call that changes the engine.
type Ready struct {
	// Stage selects the action. The driver need not wait for planned batches.
	//   - measurement.StageInstant: apply the instant that ChooseInstant returns.
	//   - measurement.StagePublish: call BuildSnapshot.
	//   - Any other: call PlanBatch with a channel that suits Channels, and run the plan.
	Stage    measurement.Stage
	Channels measurement.ChannelDemand
	Progress measurement.Progress
}

// Engine runs one sweep. Its methods must not be called concurrently.
type Engine struct {
	record measurement.Sweep
	// state, estimator and timing hold what the events have shown.
	state     infer.State
	estimator *delay.Estimator
	timing    plan.Timing
	// pairs is nil in a sweep without channel pairs.
	pairs *pairProofs
	// sequencer decides which work is due, and planner and tasks turn it into batches.
	sequencer *sequencer
	planner   layerPlanner
	tasks     taskList
	// densityTask and timingTask are in tasks. hiddenTask gets only the slots that they and the stage leave.
	densityTask densityTask
	timingTask  timingTask
	hiddenTask  hiddenTask
	random      *rand.Rand
	// inFlight holds the planned batches without a result, oldest first.
	inFlight      []plannedBatch
	remeasurement repetition
	// work and proved describe the applied events, and are nil until they are needed.
	work   *work
	proved *provedMap
	// eventError is the first malformed event. It ends the sweep with a refusal.
	eventError error
}

// ValidateSettings returns an error if settings names an unknown planner, relay model or mode of hidden peers.
func ValidateSettings(settings measurement.Settings) error {
	_, err := plan.New(settings.Planner, 0)
	return errors.Join(err, delay.ValidateRelayModel(settings.RelayModel), validateHiddenPeerMode(settings.HiddenPeers))
}

// New returns the engine of a sweep. The links of previous, which may be nil, guide
// planning and are never evidence. The seed affects only planning.
func New(record measurement.Sweep, previous *snapshot.Snapshot, seed uint64) (*Engine, error) {
	if err := delay.ValidateRelayModel(record.Settings.RelayModel); err != nil {
		return nil, err
	}
	planner, err := plan.New(record.Settings.Planner, seed)
	if err != nil {
		return nil, err
	}
	e := &Engine{
		record:    record,
		state:     *infer.NewState(record.Settings),
		estimator: delay.NewEstimator(record.Settings),
		planner:   layerPlanner{Planner: planner, budget: record.Settings.Budget},
		random:    rand.New(rand.NewPCG(seed, uint64(record.ID))),
	}
	e.tasks = taskList{&e.densityTask, &e.timingTask, &repetitionTask{}}
	e.sequencer = &sequencer{Engine: e, surveyor: surveyor{previous: previous}}
	if record.Settings.ExclusiveChannels {
		e.sequencer.channelWait = gossip.ChannelExpiry
	}
	if record.Settings.ExclusiveChannels && record.Settings.ReusedChannels {
		e.pairs = &pairProofs{readmissionCounts: map[measurement.PeerIndex]int{}}
	}
	return e, nil
}

// Apply adds the next event. A result may belong to a batch that another engine
// planned, so applying a sweep's saved events resumes it.
func (e *Engine) Apply(event measurement.Event) {
	if event.Stage != nil {
		e.sequencer.applySavedStage(event.Stage.Stage)
		return
	}
	if event.Result != nil && e.state.ValidateResult(event.Result) == nil && event.Result.Batch.MapsHiddenPeers {
		e.applyHiddenResult(event.Result)
		return
	}
	e.proved = nil
	var estimation sync.WaitGroup // these share no mutable data with the state
	if event.Result != nil && e.state.ValidateResult(event.Result) == nil {
		estimation.Go(func() { e.estimator.AddResult(event.Result) })
		estimation.Go(func() { e.timing.AddResult(event.Result) })
		e.planner.suspects.recordTargets(&e.state, event.Result.Batch)
		if e.pairs != nil {
			e.pairs.addResult(event.Result, e.state.GetTable(), e.sequencer.pace.probingTime)
		}
	}
	err := e.state.Apply(event)
	if estimation.Wait(); err != nil {
		e.eventError, e.work = cmp.Or(e.eventError, err), nil
		return
	}
	switch {
	case event.Calibration != nil:
		e.planner.budget = cmp.Or(event.Calibration.Budget, e.planner.budget)
	case event.Instant != nil:
		e.markBatchesBeforeInstant()
		e.estimator.AddInstant(*event.Instant)
		e.remeasurement = repetition{}
	case event.Result != nil:
		e.removeBatchesUpTo(event.Result.Batch.ID)
		e.planner.suspects.recordOutcomes(&e.state)
	}
	if e.pairs != nil {
		e.pairs.applyEvent(event)
	}
	e.sequencer.applyEvent(event)
	for _, t := range e.tasks {
		t.applyEvent(e, event)
	}
	e.hiddenTask.applyEvent(e, event)
}

// applyHiddenResult takes a valid result that maps hidden peers. The state gets it without its layers, because
// each hit would be a false candidate. It still carries horizons, and shows which peers respond.
func (e *Engine) applyHiddenResult(result *measurement.Result) {
	batch := *result.Batch
	batch.Plan = measurement.Plan{}
	err := e.state.Apply(measurement.Event{Result: &measurement.Result{Batch: &batch, Observations: result.Observations}})
	e.eventError, e.proved, e.work = cmp.Or(e.eventError, err), nil, nil
	e.hiddenTask.addResult(e, result)
	e.removeBatchesUpTo(batch.ID)
	if e.pairs != nil {
		e.pairs.AddResult(&batch)
		e.pairs.isOfferDeclined = false
	}
}

// GetReady makes the transitions that are due. Its Stage is valid once the first roster has been applied.
func (e *Engine) GetReady() Ready {
	ready := Ready{Stage: e.sequencer.updateStage(), Progress: e.describeProgress()}
	if ready.Channels.PrefersExclusive = e.prefersExclusiveBatches(); e.pairs != nil {
		addPairDemand(e.sequencer, &ready.Channels)
		e.densityTask.addDemand(e.sequencer, &ready.Channels)
		ready.Channels.NeedsOpen = ready.Channels.NeedsOpen || e.hiddenTask.needsOpenSlot(e)
	}
	return ready
}

// ChooseInstant returns the instant to commit at the cluster time now.
func (e *Engine) ChooseInstant(now time.Time) time.Time {
	return clock.GetLater(now.Add(-infer.InstantGuard), e.state.GetTime().Add(infer.InstantGuard))
}

// hasInstant reports whether the sweep has an instant that it has not rejected.
func (e *Engine) hasInstant() bool {
	return e.state.HasInstant() && !e.state.GetInstant().Equal(e.sequencer.rejectedInstant)
}

// getMeanDegree returns the mean number of candidate links of the measurable peers.
func (e *Engine) getMeanDegree() float64 {
	return 2 * float64(e.state.GetTable().GetCandidateCount()) / float64(max(1, e.countPeers(e.state.IsMeasurable)))
}
