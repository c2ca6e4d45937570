package sweep

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
)

// maxRejectionCount limits the instants that a sweep gives up for a better map.
const maxRejectionCount = 2

// demand is what a stage asks of a batch. Any batch on a channel of no pair also decides undecided pairs.
type demand struct {
	requests []request
	// optional holds requests that may use only the sink roles that all other work leaves free.
	optional []request
	// idleTime is batchSlot.idleTime.
	idleTime time.Duration
	// isPaused is true if the stage needs no batch at all, and canIdle if it needs none without a probe.
	isPaused, canIdle bool
	// awaitsHorizon asks for a batch even if it has no probe.
	awaitsHorizon bool
	// awaitsAbsences is true if the stage ends only once its absences are confirmed.
	awaitsAbsences bool
	// isPerturbed asks for a plan that differs from the earlier ones.
	isPerturbed bool
	// hasFixedOrigins and originRule are those of the plan, and isDiscovery is plan.Request.IsDiscovery.
	hasFixedOrigins, isDiscovery bool
	originRule                   measurement.OriginRule
}

// objective determines which proofs the links need. The stages restart when it changes.
type objective struct {
	// instant is zero before the second proofs.
	instant                               time.Time
	isRelayDetected, needsExclusiveProofs bool
}

// sequencer follows the remaining work and runs the stages.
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
	// areOpenProofsOver is true once the stages before the instant have run in open batches. They then run in exclusive ones.
	areOpenProofsOver bool

	// The next four fields are up to date while work is not nil. stage is empty before the first survey.
	objective objective
	stage     measurement.Stage
	stall     stallDetector
	forecast  riskForecast
	// needsFullSurvey makes the next survey read the finished links too.
	// needsProofOrder makes it order the proofs by their risk.
	needsFullSurvey, needsProofOrder bool

	// The next fields belong to single stages. rediscovery is nil until that work has started for the objective.
	refresh     refreshState
	rediscovery *rediscoveryState
	sampling    samplingState
	// starLoadLimit is the number of outstanding requests above which a peer gets stars, or 0 for none.
	starLoadLimit float64

	// fraction is the latest Progress.Fraction.
	fraction float64
}

func (s *sequencer) applyEvent(event measurement.Event) {
	switch {
	case event.Roster != nil:
		s.surveyor.applyWarmStart(&s.state)
		if !s.hasInstant() && s.surveyor.extendCore(s.state.GetRoster(), s.pace.hasProbed()) {
			s.stage = ""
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
	// With channel pairs, a detection changes no proof that a link needs.
	current := objective{isRelayDetected: s.state.IsRelayDetected() && s.pairs == nil, needsExclusiveProofs: s.needsExclusiveProofs()}
	if s.hasInstant() {
		current.instant = s.state.GetInstant()
	}
	return current
}

// updateStage surveys the events since its last call, and makes all transitions that are due.
func (s *sequencer) updateStage() measurement.Stage {
	for s.work == nil {
		s.updateWork()
		s.advanceStage()
	}
	return s.stage
}

func (s *sequencer) updateWork() {
	isRestart := s.stage == "" || s.getObjective() != s.objective
	if isRestart {
		s.objective, s.rediscovery = s.getObjective(), nil
		s.forecast = riskForecast{exclusiveOnly: s.record.Settings.ExclusiveChannels && !s.rejectedInstant.IsZero()}
		s.needsProofOrder = s.hasInstant()
		s.state.StopRediscovery()
		restartSurvey(s)
		s.enterStage(s.chooseFirstStage())
	}
	s.work = s.surveyor.surveyWork(s, s.needsFullSurvey)
	s.work.falseCandidateCount = s.estimateFalseCandidates()
	if s.pairs != nil {
		s.pairs.trend.recordCount(s.work.undecidedPairCount)
	}
	s.pace.recordWork(s.work, s.needsFullSurvey)
	s.stall.recordWork(&s.pace, s.work)
	s.needsFullSurvey, s.needsProofOrder = false, false
}

// restartSurvey discards the work and its trend, because the links now need other probes.
func restartSurvey(s *sequencer) {
	s.stall, s.work, s.needsFullSurvey = newStallDetector(s.pace.batchCount+len(s.inFlight)), nil, true
}

// advanceStage makes transitions until none is due, or one has discarded the work.
func (s *sequencer) advanceStage() {
	for s.work != nil {
		next := s.chooseNextStage()
		if next == s.stage {
			return
		}
		s.enterStage(next)
	}
}

func (s *sequencer) listDemand() demand {
	if listDemand := s.getStageRule().listDemand; listDemand != nil {
		return listDemand(s)
	}
	return demand{}
}

// applyConstraints takes the waits for channels, on which the stages depend.
func (s *sequencer) applyConstraints(constraints *measurement.Constraints) {
	if s.record.Settings.ExclusiveChannels {
		s.channelWait = constraints.ExclusiveIn
	}
	if isFirst := s.pairs != nil && s.pairs.GetSupply() == nil; s.pairs != nil && (s.pairs.SetSupply(constraints.Supply) || isFirst) {
		s.work, s.needsFullSurvey = nil, true
	}
	if s.pairs != nil && s.pairs.readmitPeers(constraints) {
		s.work = nil
	}
	if !s.hasInstant() || s.pairs != nil {
		s.advanceStage()
	}
}

// canRejectInstant reports whether a later instant is affordable. With channel pairs, it would cost another wait.
func (s *sequencer) canRejectInstant() bool {
	return s.pairs == nil && s.rejectionCount < maxRejectionCount
}

// rejectInstant returns to the first proofs. The second proofs so far then count as first proofs.
func (s *sequencer) rejectInstant() {
	if s.knownClosureRate = s.forecast.rates.closureRate; s.proved != nil {
		s.knownClosureRate = s.proved.churn.closureRate
	}
	s.areOpenProofsOver = true
	s.rejectedInstant, s.rejectionCount, s.work = s.state.GetInstant(), s.rejectionCount+1, nil
}
