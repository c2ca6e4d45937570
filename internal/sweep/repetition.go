package sweep

import (
	"gossipmap/internal/measurement"
)

const (
	// A path through a relay that copies one of its ends in 90% of the batches passes
	// requiredPassCount probes with a chance of 0.1%.
	requiredPassCount = 64
	// maxRepetitionBatchCount ends the repetition where hubs would make it endless.
	maxRepetitionBatchCount = 1000
)

// repetitionTask refutes paths through hidden relays in a sweep that has waived exclusive
// channels. Once it has detected a relay, it probes every link again and again,
// because most relays copy different neighbors in different batches.
type repetitionTask struct{ batchCount int }

func (*repetitionTask) applyEvent(*Engine, measurement.Event) {}

func (t *repetitionTask) listRequests(e *Engine) (requests []request) {
	if !e.isDefenseWaived() || !e.state.IsRelayDetected() || t.batchCount == maxRepetitionBatchCount {
		return nil
	}
	for _, link := range listCandidates(&e.state) {
		if e.canTakeRole(link.A) && e.canTakeRole(link.B) && link.GetPassCount() < requiredPassCount {
			requests = append(requests, request{Proof: newReversedProof(link, false), probeCount: 2})
		}
	}
	return requests
}

func (t *repetitionTask) planBatch(e *Engine, slot batchSlot) (measurement.Plan, bool) {
	if slot.idleTime != unlimitedIdleTime {
		return measurement.Plan{}, false
	}
	needed := demand{requests: t.listRequests(e)}
	if len(needed.requests) == 0 {
		return measurement.Plan{}, false
	}
	planned, isPlanned := e.planner.planBatch(e, slot, needed, e.planner.buildRequest(e, slot, needed))
	if isPlanned {
		t.batchCount++
	}
	return planned, isPlanned
}

func (t *repetitionTask) isFinished(e *Engine) bool { return len(t.listRequests(e)) == 0 }

func (*repetitionTask) canUseIdleTime(*Engine) bool { return false }
