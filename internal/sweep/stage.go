package sweep

import "gossipmap/internal/measurement"

// This file is the state machine of a sweep. The stages from back-off to fill precede it, and belong to the executor.
//
//	with channel pairs:  discover -> screen -> wait -> refresh -> screen -> control -> [bracket] -> instant
//	without:             discover -> wait -> refresh -> instant
//	after the instant:   [bracket or stars] -> prove -> finish -> rediscover -> prove -> finish -> [sample] -> publish
//
// With channel pairs, the stage prove includes the work of stars and rediscover. A sweep with exclusive channels first runs the
// stages before the instant in open batches. A change of the objective returns to discover, or to the first stage after the instant.

// stageRule describes what a stage does. docs/planning.md has the reasons.
type stageRule struct {
	// enter, unless nil, resets the state of the stage.
	enter func(*sequencer)
	// listDemand, unless nil, returns what the stage asks of the next batch.
	listDemand func(*sequencer) demand
}

func (s *sequencer) getStageRule() stageRule {
	switch usesPairs := s.pairs != nil; {
	case s.stage == measurement.StageDiscover:
		return stageRule{nil, listDiscoveryDemand}
	case s.stage == measurement.StageScreen:
		return stageRule{enterScreening, listScreeningDemand}
	case s.stage == measurement.StageWait && usesPairs:
		return stageRule{enterPairWait, listPairWaitDemand}
	case s.stage == measurement.StageWait:
		return stageRule{nil, listWaitDemand}
	case s.stage == measurement.StageRefresh && usesPairs:
		return stageRule{enterPairRefresh, listPairRefreshDemand}
	case s.stage == measurement.StageRefresh:
		return stageRule{enterRefresh, listRefreshDemand}
	case s.stage == measurement.StageControl:
		return stageRule{enterControl, listControlDemand}
	case s.stage == measurement.StageBracket:
		return stageRule{enterBracket, listBracketDemand}
	case s.stage == measurement.StageStars:
		return stageRule{enterStars, listStarDemand}
	case s.stage == measurement.StageProve && usesPairs:
		return stageRule{enterPairProofs, listPairProofDemand}
	case s.stage == measurement.StageProve:
		return stageRule{nil, listSecondProofDemand}
	case s.stage == measurement.StageRediscover:
		return stageRule{enterRediscovery, listRediscoveryDemand}
	case s.stage == measurement.StageFinish:
		return stageRule{enterFinish, listFinishDemand}
	case s.stage == measurement.StageSample:
		return stageRule{enterSampling, listSamplingDemand}
	default: // the driver acts
		return stageRule{}
	}
}

// chooseFirstStage returns the stage with which an objective starts.
func (s *sequencer) chooseFirstStage() measurement.Stage {
	switch {
	case s.hasInstant() && s.pairs != nil && s.pairs.bracket.isOpen:
		return measurement.StageBracket
	case s.hasInstant() && s.pairs != nil:
		return measurement.StageProve
	case s.hasInstant():
		return measurement.StageStars
	default:
		return measurement.StageDiscover
	}
}

// chooseNextStage is the transition function. It returns s.stage while that stage goes on. A
// transition that changes the objective discards s.work instead.
func (s *sequencer) chooseNextStage() measurement.Stage {
	switch {
	case s.checkAssumptions() != nil: // no further event can prevent the refusal
		return measurement.StagePublish
	case s.hasInstant():
		return s.chooseStageAfterInstant()
	case s.pairs != nil:
		return s.chooseStageWithPairs()
	default:
		return s.chooseStageWithoutPairs()
	}
}

func (s *sequencer) chooseStageWithPairs() measurement.Stage {
	switch stage := s.stage; {
	case stage == measurement.StageDiscover && isPairDiscoveryOver(s):
		return s.requireExclusiveProofs(measurement.StageScreen)
	case stage == measurement.StageScreen && isScreeningOver(s) && s.pairs.isRefreshed:
		return measurement.StageControl
	case stage == measurement.StageScreen && isScreeningOver(s):
		return measurement.StageWait
	case stage == measurement.StageWait && getRefreshDelay(s) <= 0:
		return measurement.StageRefresh
	case stage == measurement.StageRefresh && isPairRefreshOver(s):
		leavePairRefresh(s)
		return measurement.StageScreen
	case stage == measurement.StageControl && isControlOver(s) && needsBracket(s):
		return measurement.StageBracket
	case stage == measurement.StageControl && isControlOver(s), stage == measurement.StageBracket && isBracketOver(s):
		return measurement.StageInstant
	case stage == measurement.StageControl && needsAnotherWait(s):
		return measurement.StageWait
	default:
		return stage
	}
}

func (s *sequencer) chooseStageWithoutPairs() measurement.Stage {
	next := s.stage
	switch stage := s.stage; {
	case stage == measurement.StageDiscover && s.stall.isStalled():
		next = measurement.StageInstant
	case stage == measurement.StageDiscover && isDiscoveryComplete(s):
		next = measurement.StageWait
	case stage == measurement.StageWait && getWaitTimeLeft(s) <= 0:
		next = measurement.StageRefresh
	case stage == measurement.StageRefresh && isRefreshEarly(s):
		next = measurement.StageWait
	case stage == measurement.StageRefresh && isRefreshOver(s):
		next = measurement.StageInstant
	}
	if next == measurement.StageInstant {
		return s.requireExclusiveProofs(next)
	}
	return next
}

func (s *sequencer) chooseStageAfterInstant() measurement.Stage {
	switch stage := s.stage; {
	case stage == measurement.StageStars && areStarsOver(s), stage == measurement.StageBracket && isBracketOver(s):
		return measurement.StageProve
	case stage == measurement.StageProve && needsLaterInstant(s):
		s.rejectInstant()
	case stage == measurement.StageProve && s.pairs != nil && s.rediscovery == nil:
		updatePairRediscovery(s)
	case stage == measurement.StageProve && areSecondProofsOver(s):
		return measurement.StageFinish
	case stage == measurement.StageProve && canStartRediscoveryEarly(s):
		return measurement.StageRediscover
	case stage == measurement.StageRediscover && isRediscoveryOver(s): // a link that it has found can void proofs
		leaveRediscovery(s)
		return measurement.StageProve
	case stage == measurement.StageFinish && s.hiddenTask.isFinished(s.Engine) && s.tasks.isFinished(s.Engine) && !s.continueRemeasurement():
		return s.chooseStageAfterFinish()
	case stage == measurement.StageSample && isSamplingOver(s):
		leaveSampling(s)
		return measurement.StageFinish
	}
	return s.stage
}

func (s *sequencer) chooseStageAfterFinish() measurement.Stage {
	switch {
	case !areSecondProofsOver(s): // a retraction has voided proofs meanwhile
		return measurement.StageProve
	case s.canRejectInstant() && (isLaterInstantSafer(s) || canRecoverChangedLinks(s)):
		s.rejectInstant()
		return s.stage
	case s.rediscovery == nil:
		return measurement.StageRediscover
	case needsAnotherCensus(s):
		s.pairs.hasCensus = false
		return measurement.StageProve
	case needsChurnSample(s):
		return measurement.StageSample
	default:
		return measurement.StagePublish
	}
}

// requireExclusiveProofs returns next, unless the stages so far have run in open batches. They then start again in exclusive ones.
func (s *sequencer) requireExclusiveProofs(next measurement.Stage) measurement.Stage {
	if s.record.Settings.ExclusiveChannels && !s.needsExclusiveProofs() {
		s.areOpenProofsOver, s.work = true, nil
		return s.stage
	}
	return next
}

// applySavedStage repeats the decisions that a saved stage shows, and no other event. It has no effect on the engine that has made them.
func (s *sequencer) applySavedStage(saved measurement.Stage) {
	if s.pairs == nil {
		return
	}
	switch saved {
	case measurement.StageDiscover, measurement.StageScreen, measurement.StageWait, measurement.StageRefresh, measurement.StageControl:
		if s.hasInstant() {
			s.rejectInstant()
		}
		if saved == measurement.StageWait && s.pairs.hasControlBatch {
			enterPairWait(s)
		}
	case measurement.StageBracket:
		if !s.hasInstant() && s.pairs.bracket.linkCount == 0 { // the saved stage does not show whether one side suffices
			s.pairs.bracket.isOpen = true
		}
	case measurement.StageProve:
		s.pairs.bracket.isOpen = false
	default:
	}
}

// enterStage is the only function that sets s.stage.
func (s *sequencer) enterStage(next measurement.Stage) {
	s.stage = next
	if enter := s.getStageRule().enter; enter != nil {
		enter(s)
	}
}
