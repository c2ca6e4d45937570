package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// phase is one stage of a sweep. docs/planning.md describes each.
type phase interface {
	// chooseNext is the exit rule. It returns nil while the phase goes on.
	chooseNext(s *sequencer) phase
	// listDemand returns what the phase asks of the next batch. Any batch also decides undecided pairs.
	listDemand(s *sequencer) demand
}

// demand is what a phase asks of a batch.
type demand struct {
	requests []request
	// optional holds requests that may use only the sink roles that all other work leaves free.
	optional []request
	// idleTime is batchSlot.idleTime.
	idleTime time.Duration
	// awaitsHorizon asks for a batch even if it has no probe.
	awaitsHorizon bool
	// awaitsAbsences is true if the phase ends only once its absences are confirmed.
	awaitsAbsences bool
	// isPerturbed asks for a plan that differs from the earlier ones.
	isPerturbed bool
	// hasFixedOrigins is Plan.HasFixedOrigins, and isDiscovery is plan.Request.IsDiscovery.
	hasFixedOrigins, isDiscovery bool
}

// objective determines which proofs the links need. The phases restart when it changes.
type objective struct {
	// instant is zero before the second proofs.
	instant                               time.Time
	isRelayDetected, needsExclusiveProofs bool
}

// sequencer follows the remaining work and runs the phases.
type sequencer struct {
	*Engine
	surveyor surveyor
	pace     pace
	// channelWait is the time until exclusive batches can be planned, if the sweep uses them.
	channelWait time.Duration
	// rejectedInstant is the latest of rejectionCount instants that the sweep has given up, or zero.
	rejectedInstant time.Time
	rejectionCount  int
	// knownClosureRate is the estimate at that time. The exclusive passes alone would not show it yet.
	knownClosureRate float64
	// areOpenProofsOver is true once the phases before the instant have run in open batches. They then run in exclusive ones.
	areOpenProofsOver bool
	// The next four fields are up to date while work is not nil.
	objective objective
	phase     phase
	stall     stallDetector
	forecast  riskForecast
	// rediscovery is nil until that phase has started for the objective.
	rediscovery *rediscoveryPhase
	// samplingTime is the probing time of the sampling phases that have ended.
	samplingTime time.Duration
	// fraction is the latest Progress.Fraction.
	fraction float64
}

func (s *sequencer) applyEvent(event measurement.Event) {
	switch {
	case event.Roster != nil:
		s.surveyor.applyWarmStart(&s.state)
		if !s.hasInstant() && s.surveyor.extendCore(s.state.GetRoster(), s.pace.hasProbed()) {
			s.phase = nil
		}
	case event.Result != nil:
		s.pace.addBatch(event.Result.Batch, s.needsExclusiveProofs())
	case event.Calibration != nil: // these are frequent, and rarely change the work
		if s.work != nil && s.getObjective() == s.objective && slices.Equal(s.work.awaited, s.surveyor.selectAwaitedPeers(&s.state)) {
			return
		}
	}
	s.work = nil
}

func (s *sequencer) getObjective() objective {
	current := objective{isRelayDetected: s.state.IsRelayDetected(), needsExclusiveProofs: s.needsExclusiveProofs()}
	if s.hasInstant() {
		current.instant = s.state.GetInstant()
	}
	return current
}

// updatePhase surveys the events since its last call, and makes all transitions that are due.
func (s *sequencer) updatePhase() phase {
	for s.work == nil {
		s.updateWork()
		s.advancePhase()
	}
	return s.phase
}

func (s *sequencer) updateWork() {
	isRestart := s.phase == nil || s.getObjective() != s.objective
	if isRestart {
		s.objective, s.phase, s.rediscovery = s.getObjective(), &discoveryPhase{}, nil
		s.forecast = riskForecast{exclusiveOnly: s.record.Settings.ExclusiveChannels && !s.rejectedInstant.IsZero()}
		s.stall = newStallDetector(s.pace.batchCount + len(s.inFlight))
		if s.hasInstant() {
			s.phase = newStarPhase(s)
		}
	}
	s.work = s.surveyor.surveyWork(s, isRestart)
	s.work.falseCandidateCount = s.estimateFalseCandidates()
	s.pace.recordWork(s.work, isRestart)
	s.stall.recordWork(&s.pace, s.work, s.receipts.GetProgress())
}

// advancePhase applies the exit rules. One of them can reject the instant, which discards work.
func (s *sequencer) advancePhase() {
	if s.checkAssumptions() != nil { // no further event can prevent the refusal
		s.phase = publishPhase{}
	}
	for s.work != nil {
		next := s.phase.chooseNext(s)
		if next == nil {
			return
		}
		if next == (instantPhase{}) && s.record.Settings.ExclusiveChannels && !s.needsExclusiveProofs() {
			s.areOpenProofsOver, s.work = true, nil
		}
		s.phase = next
	}
}

// setChannelWait takes the latest Constraints.ExclusiveIn, on which the instant depends.
func (s *sequencer) setChannelWait(wait time.Duration) {
	if s.record.Settings.ExclusiveChannels {
		s.channelWait = wait
	}
	if s.work != nil && !s.hasInstant() {
		s.advancePhase()
	}
}

// rejectInstant returns to the first proofs and reports true, unless it has done so twice.
// The second proofs so far then count as first proofs.
func (s *sequencer) rejectInstant() bool {
	if s.rejectionCount == 2 {
		return false
	}
	if s.knownClosureRate = s.forecast.rates.closureRate; s.proved != nil {
		s.knownClosureRate = s.proved.churn.closureRate
	}
	s.areOpenProofsOver = true
	s.rejectedInstant, s.rejectionCount, s.work = s.state.GetInstant(), s.rejectionCount+1, nil
	return true
}

// instantPhase waits for the driver to commit the instant, which changes the objective.
type instantPhase struct{ finalPhase }

// publishPhase waits for the driver to build the snapshot.
type publishPhase struct{ finalPhase }

// finalPhase is the last phase of an objective.
type finalPhase struct{}

func (finalPhase) chooseNext(*sequencer) phase  { return nil }
func (finalPhase) listDemand(*sequencer) demand { return demand{} }
