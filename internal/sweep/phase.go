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

// objective determines which proofs the links need.
type objective struct {
	// instant is zero before the second proofs.
	instant         time.Time
	isRelayDetected bool
}

func (e *Engine) hasInstant() bool {
	return e.state.HasInstant() && !e.state.GetInstant().Equal(e.rejectedInstant)
}

// updatePhase surveys the events since its last call, and makes all transitions that are due.
func (e *Engine) updatePhase() {
	if e.work != nil {
		return
	}
	e.updateWork()
	// If many links turn out to have no first proof, the sweep places its instant again, once.
	if e.rejectedInstant.IsZero() && float64(e.work.lateCount) > maxLostShare*float64(e.work.linkCount) {
		e.rejectedInstant = e.state.GetInstant()
		e.updateWork()
	}
	e.phase = e.chooseNextPhase()
}

func (e *Engine) updateWork() {
	current, firstPhase := objective{isRelayDetected: e.state.IsRelayDetected()}, phaseFirstProofs
	if e.hasInstant() {
		current.instant, firstPhase = e.state.GetInstant(), phaseStars
	}
	isNewObjective := current != e.objective
	if isNewObjective && !e.hasInstant() {
		e.refresh = refresh{}
	}
	if isNewObjective {
		e.objective, e.phase, e.stars, e.remeasurement = current, firstPhase, e.newStarPolicy(), repetition{}
		e.resetStallDetector()
	}
	e.work = e.surveyWork(isNewObjective)
	e.trend.recordWork(e.work, e.state.GetBatchCount())
	e.stall.addSample(e.sampleWork())
	e.work.isBlocked = e.countBatchesWithoutProgress() >= blockedBatchCount || e.phase == phaseRefresh
}

// chooseNextPhase is the transition function. A new objective restarts it.
func (e *Engine) chooseNextPhase() phase {
	isAborted := e.isRefusalCertain() || e.isStalled()
	if !e.hasInstant() {
		switch {
		case isAborted:
			return phaseInstantDue
		case !e.hasFirstProofs():
			return phaseFirstProofs
		case e.continueRefresh():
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
	case e.phase < phaseRemeasure && !e.work.canLeaveOver(e.work.weighUnpublishable()):
		return phaseSecondProofs
	case !e.tasks.isFinished(e) || e.continueRemeasurement():
		return phaseRemeasure
	default:
		return phasePublish
	}
}

func (e *Engine) getIdleTime() time.Duration {
	if e.phase == phaseRemeasure {
		return unlimitedIdleTime
	}
	if e.phase == phaseRefresh {
		return max(0, e.getChannelWait()-instantLeadTime)
	}
	return 0
}
