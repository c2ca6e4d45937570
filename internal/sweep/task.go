package sweep

import (
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/internal/sweep/plan"
)

// unlimitedIdleTime is the batchSlot.idleTime of a sweep that waits only for its tasks.
const unlimitedIdleTime = time.Duration(math.MaxInt64)

// batchSlot describes the batch that is to be planned.
type batchSlot struct {
	measurement.Constraints
	// usable holds the peers that can be a source or a sink.
	usable pairs.Set
	// idleTime is the time, from this batch on, for which the phase needs no batch. Tasks that
	// take more delay the map.
	idleTime time.Duration
	// proofs holds the phase's requests, less the Targets in flight. It is nil while the layers
	// are needed for undecided pairs. A task that serves them as fast as the planner delays nothing.
	proofs []plan.Proof
	// planPhase returns the plan that runs if all tasks decline the slot. It plans at most once.
	planPhase func() (measurement.Plan, bool)
}

// task is work that runs beside the phases, in batches of its own.
type task interface {
	// applyEvent follows each valid event, also in a replay.
	applyEvent(e *Engine, event measurement.Event)
	// planBatch is offered each slot before the phase. It returns false to decline it.
	planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool)
	// canUseIdleTime reports whether planBatch may accept a slot that the stage does not need. It is fast.
	canUseIdleTime(e *Engine) bool
	// isFinished reports whether the sweep may publish. It is called only after the proofs are
	// complete, and must become true within a bounded time.
	isFinished(e *Engine) bool
}

// taskList holds the tasks of a sweep in order of priority.
type taskList []task

func (l taskList) planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	for _, t := range l {
		if planned, isPlanned := t.planBatch(e, slot); isPlanned {
			return planned, true
		}
	}
	return measurement.Plan{}, false
}

func (l taskList) isFinished(e *Engine) bool {
	return !slices.ContainsFunc(l, func(t task) bool { return !t.isFinished(e) })
}

func (l taskList) isIdle(e *Engine) bool {
	return !slices.ContainsFunc(l, func(t task) bool { return t.canUseIdleTime(e) })
}
