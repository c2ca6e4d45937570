// Package sweep is the state machine of one sweep: it plans batches, decides when to
// commit the instant and when to publish, and builds the snapshot. It performs no I/O
// and reads time only from events. docs/method.md describes the phases.
package sweep

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/plan"
	"gossipmap/snapshot"
)

// GuardGap separates the instant from the evidence on both sides of it.
const GuardGap = 50 * time.Millisecond

// Step is what the driver of an Engine must do next.
type Step uint8

const (
	// StepProbe asks the driver to plan and run batches.
	StepProbe Step = iota
	// StepCommitInstant asks the driver to wait for all planned batches and, if
	// GetStep still returns it then, to apply an instant with a guard gap on each side.
	StepCommitInstant
	// StepPublish asks the driver to call BuildSnapshot. It need not wait for planned
	// batches. If it applies another event, it must call GetStep again.
	StepPublish
)

// Engine runs one sweep. Its methods must not be called concurrently.
type Engine struct {
	record    measurement.Sweep
	state     infer.State
	estimator *delay.Estimator
	planner   plan.Planner
	random    *rand.Rand
	// previous guides planning. It is dropped once the first roster is known.
	previous *snapshot.Snapshot
	// inFlight holds the planned batches without a result, oldest first.
	inFlight []plannedBatch
	// corePeerCount is the number of peers, from index 0, that the sweep waits for.
	corePeerCount int
	// work is the survey of the current state, or nil if none has been made.
	work  *work
	stall stallDetector
	trend discoveryTrend
	// isInstantDue stays true while the driver waits for the planned batches.
	isInstantDue bool
	fraction     float64
	// eventError is the first malformed event. It ends the sweep with a refusal.
	eventError error
}

type plannedBatch struct {
	id          measurement.BatchID
	plan        measurement.Plan
	earlyHits   []measurement.Probe
	isExclusive bool
}

// ValidateSettings returns an error if settings names an unknown planner or relay model.
func ValidateSettings(settings measurement.Settings) error {
	_, err := plan.New(settings.Planner, 0)
	return errors.Join(err, delay.ValidateRelayModel(settings.RelayModel))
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
	return &Engine{
		record:    record,
		state:     infer.State{RequiresExclusiveProof: record.Settings.ExclusiveChannels},
		estimator: delay.NewEstimator(record.Settings),
		planner:   planner,
		random:    rand.New(rand.NewPCG(seed, uint64(record.ID))),
		previous:  previous,
	}, nil
}

// Apply adds the next event. A result may belong to a batch that another engine
// planned, so applying a sweep's saved events resumes it.
func (e *Engine) Apply(event measurement.Event) {
	e.work = nil
	if event.Result != nil && e.state.ValidateResult(event.Result) == nil {
		var estimation sync.WaitGroup // the estimator shares no mutable data with the state
		estimation.Go(func() { e.estimator.AddResult(event.Result) })
		defer estimation.Wait()
	}
	if err := e.state.Apply(event); err != nil {
		e.eventError = cmp.Or(e.eventError, err)
		return
	}
	switch {
	case event.Roster != nil:
		e.extendCore()
		e.applyWarmStart()
	case event.Result != nil:
		e.inFlight = slices.DeleteFunc(e.inFlight, func(planned plannedBatch) bool { return planned.id <= event.Result.Batch.ID })
	case event.Instant != nil:
		e.stall, e.isInstantDue = stallDetector{}, false
	}
}

// AddEarlyHits passes on to the planner hits of a batch that has no result yet. They are
// never evidence, so they may be incomplete or repeated. An unknown id is ignored.
func (e *Engine) AddEarlyHits(id measurement.BatchID, hits []measurement.Probe) {
	for index := range e.inFlight {
		if planned := &e.inFlight[index]; planned.id == id {
			planned.earlyHits = append(planned.earlyHits, hits...)
		}
	}
}

// AbandonBatch tells the engine that a planned batch will have no result.
func (e *Engine) AbandonBatch(id measurement.BatchID) {
	e.inFlight = slices.DeleteFunc(e.inFlight, func(planned plannedBatch) bool { return planned.id == id })
}

// GetStep returns what the driver must do next. The first roster must have been applied.
func (e *Engine) GetStep() Step {
	e.getWork() // it can withdraw the instant
	if e.state.HasInstant() {
		if e.isPhaseComplete() {
			return StepPublish
		}
		return StepProbe
	}
	if e.isInstantEarly() {
		return StepProbe
	}
	if e.isInstantDue = e.isInstantDue && !e.hasForecastFailed() || e.isPhaseComplete() || e.isFirstPhaseCovered(); e.isInstantDue {
		return StepCommitInstant
	}
	return StepProbe
}

// ChooseInstant returns the instant to commit at the cluster time now.
func (e *Engine) ChooseInstant(now time.Time) time.Time {
	return clock.GetLater(now.Add(-GuardGap), e.state.GetTime().Add(GuardGap))
}

func (e *Engine) applyWarmStart() {
	if e.previous == nil || e.state.GetPeerCount() == 0 {
		return
	}
	indexes := make(map[string]measurement.PeerIndex, e.state.GetPeerCount())
	for index, peer := range e.state.GetRoster().Peers {
		indexes[peer.ID] = measurement.PeerIndex(index)
	}
	for _, link := range e.previous.Links {
		a, hasA := indexes[link.A]
		if b, hasB := indexes[link.B]; hasA && hasB {
			e.state.AddHint(a, b)
		}
	}
	e.previous = nil
}
