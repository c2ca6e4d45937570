package sweep

import "time"

// phase is the stage of a sweep. docs/planning.md describes each.
type phase uint8

const (
	// phaseFirstProofs decides all pairs and proves each link once.
	phaseFirstProofs phase = iota
	// phaseRefresh repeats proofs while no channel is exclusive yet.
	phaseRefresh
	// phaseInstantDue waits for the driver to commit the instant.
	phaseInstantDue
	// phaseStars proves the links of hubs with stars, and defers their rechecks.
	phaseStars
	// phaseSecondProofs runs the rechecks and the strict proofs, and waits for horizons.
	phaseSecondProofs
	// phaseRemeasure probes the links again whose timing was noisy.
	phaseRemeasure
	phasePublish
)

// instantLeadTime is the time before the first exclusive release at which the instant is
// due. A link that closes and reopens between its proofs can be false, so it is not earlier.
const instantLeadTime = 1200 * time.Millisecond

// updatePhase surveys the events since its last call, and makes all transitions that are due.
func (e *Engine) updatePhase() {
	if e.work != nil {
		return
	}
	instant := e.state.GetInstant()
	isNewPhase := !instant.Equal(e.surveyedInstant)
	if e.surveyedInstant = instant; isNewPhase {
		if e.phase = phaseFirstProofs; e.state.HasInstant() {
			e.phase = phaseStars
		}
		e.stars, e.remeasurement = e.newStarPolicy(), remeasurement{}
		e.resetStallDetector()
	}
	e.work = e.surveyWork(isNewPhase)
	e.trend.recordWork(e.work, e.state.GetBatchCount())
	e.stall.recordWork(e.work, e.receipts.GetProgress(), &e.state)
	e.phase = e.chooseNextPhase()
}

// chooseNextPhase is the transition function. Only an instant event, or its withdrawal by
// inference, leads across the instant.
func (e *Engine) chooseNextPhase() phase {
	isAborted := e.isRefusalCertain() || e.isStalled()
	if !e.state.HasInstant() {
		switch {
		case isAborted:
			return phaseInstantDue
		case !e.hasFirstProofs():
			return phaseFirstProofs
		case e.state.RequiresExclusiveProof && e.exclusiveIn > instantLeadTime:
			return phaseRefresh
		default:
			return phaseInstantDue
		}
	}
	switch {
	case isAborted:
		return phasePublish
	case e.phase == phaseStars && e.areRechecksDeferred():
		return phaseStars
	case e.phase < phaseRemeasure && !e.work.canLeaveOver(e.work.countUnfinished()+e.work.countUnconfirmed()):
		return phaseSecondProofs
	case e.continueRemeasurement():
		return phaseRemeasure
	default:
		return phasePublish
	}
}
