// Package sweep is the state machine of one sweep: it plans batches, decides when to
// commit the instant and when to publish, and builds the snapshot. It performs no I/O
// and reads time only from events. docs/planning.md describes the phases.
package sweep

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/plan"
	"gossipmap/internal/sweep/receipt"
	"gossipmap/snapshot"
)

// Step is what the driver of an Engine must do next.
type Step uint8

const (
	// StepProbe asks the driver to plan and run batches.
	StepProbe Step = iota
	// StepCommitInstant asks the driver to apply the instant that ChooseInstant returns.
	// It need not wait for planned batches.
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
	receipts  *receipt.Tracker
	planner   plan.Planner
	timing    plan.Timing
	random    *rand.Rand
	tasks     taskList
	// previous guides planning. It is dropped once the first roster is known.
	previous          *snapshot.Snapshot
	previousPeerCount int
	// hints holds the links of the previous map that have had no probe.
	hints []measurement.Probe
	// inFlight holds the planned batches without a result, oldest first.
	inFlight []plannedBatch
	// corePeerCount is the number of peers, from index 0, that the sweep waits for.
	corePeerCount int
	// hasProbed is true after the first result with a layer. Calibration precedes that.
	hasProbed bool
	// firstExclusiveAt is the release time of the first exclusive result, or zero.
	firstExclusiveAt time.Time
	// budget is that of the latest calibration that states one, or of the settings.
	budget int
	// exclusiveIn is the latest Constraints.ExclusiveIn.
	exclusiveIn time.Duration
	// work and proved describe the applied events, and are nil until they are needed.
	work   *work
	proved *provedMap
	// The following fields are up to date while work is not nil.
	phase           phase
	objective       objective
	rejectedInstant time.Time
	pending         pendingLinks
	stall           stallDetector
	trend           discoveryTrend
	stars           starPolicy
	refresh         refresh
	remeasurement   repetition
	// fraction is the highest Progress.Fraction so far.
	fraction float64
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
		record:            record,
		state:             *infer.NewState(record.Settings),
		estimator:         delay.NewEstimator(record.Settings),
		receipts:          receipt.NewTracker(record.Settings),
		planner:           planner,
		tasks:             newTasks(record.Settings),
		random:            rand.New(rand.NewPCG(seed, uint64(record.ID))),
		previous:          previous,
		previousPeerCount: previous.CountMappedPeers(),
		budget:            record.Settings.Budget,
		exclusiveIn:       math.MaxInt64,
	}, nil
}

// Apply adds the next event. A result may belong to a batch that another engine
// planned, so applying a sweep's saved events resumes it.
func (e *Engine) Apply(event measurement.Event) {
	surveyed, measurable := e.work, e.state.SelectPeers(e.state.IsMeasurable)
	e.work, e.proved = nil, nil
	var estimation sync.WaitGroup // these share no mutable data with the state
	if event.Result != nil && e.state.ValidateResult(event.Result) == nil {
		estimation.Go(func() { e.estimator.AddResult(event.Result) })
		estimation.Go(func() { e.timing.AddResult(event.Result) })
	}
	err := e.state.Apply(event)
	if estimation.Wait(); err != nil {
		e.eventError = cmp.Or(e.eventError, err)
		return
	}
	switch {
	case event.Roster != nil:
		e.estimator.AddPeers(event.Roster.Joined)
		e.extendCore()
		e.applyWarmStart()
	case event.Calibration != nil:
		e.budget = cmp.Or(event.Calibration.Budget, e.budget)
		if slices.Equal(measurable, e.state.SelectPeers(e.state.IsMeasurable)) {
			e.work = surveyed
		}
	case event.Result != nil:
		e.inFlight = slices.DeleteFunc(e.inFlight, func(planned plannedBatch) bool { return planned.id <= event.Result.Batch.ID })
		e.receipts.AddResult(event.Result)
		e.hasProbed = e.hasProbed || len(event.Result.Batch.Layers) > 0
		if event.Result.Batch.Members != nil && e.firstExclusiveAt.IsZero() {
			e.firstExclusiveAt = event.Result.Batch.ReleasedAt
		}
		e.stars.recordResult(event.Result.Batch)
	}
	for _, t := range e.tasks {
		t.applyEvent(e, event)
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
	e.updatePhase()
	switch e.phase {
	case phaseInstantDue:
		return StepCommitInstant
	case phasePublish:
		return StepPublish
	default:
		return StepProbe
	}
}

// ChooseInstant returns the instant to commit at the cluster time now.
func (e *Engine) ChooseInstant(now time.Time) time.Time {
	return clock.GetLater(now.Add(-infer.InstantGuard), e.state.GetTime().Add(infer.InstantGuard))
}

// lateJoinerShare is the growth of the roster that the sweep does not wait for.
const lateJoinerShare = 0.05

// extendCore makes the sweep wait for all peers so far, unless they are a few late
// joiners. Those are staged and measured too, but a steady stream of them would never
// let the sweep end.
func (e *Engine) extendCore() {
	roster := e.state.GetRoster()
	hasGrown := float64(roster.CountListed()) > (1+lateJoinerShare)*float64(e.corePeerCount)
	if !e.hasInstant() && (!e.hasProbed || hasGrown) {
		e.corePeerCount, e.refresh = len(roster.Peers), refresh{}
		e.resetStallDetector()
	}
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
			e.hints = append(e.hints, measurement.Probe{Source: a, Sink: b})
		}
	}
	e.previous = nil
}
