package sweep

import (
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// rediscoveryState belongs to the work that shows each absent pair absent again, because its link may have opened between its first
// absence and the instant. It follows the second proofs, whose risk grows with their distance from the instant.
type rediscoveryState struct {
	table *pairs.Table
	// startedAt is the probing time at the start.
	startedAt time.Duration
	// hasStalled is true if the second proofs or the phase ended in a stall, which the sweep does not await again.
	hasStalled bool
}

// canStartRediscoveryEarly reports whether the last second proofs are probably in flight, and the instant will probably stand.
func canStartRediscoveryEarly(s *sequencer) bool {
	targetCount := 0
	for _, planned := range s.inFlight {
		if !planned.precedesInstant {
			targetCount += countTargets(planned.plan.Layers)
		}
	}
	return s.pairs == nil && s.rediscovery == nil && s.forecast.instantRisk <= negligibleRisk && s.work.undecidedPairCount == 0 && s.work.unfinishedCount <= targetCount
}

func enterRediscovery(s *sequencer) {
	s.rediscovery = &rediscoveryState{table: s.state.StartRediscovery(), startedAt: s.pace.probingTime, hasStalled: s.stall.isStalled()}
	s.stall, s.work = newStallDetector(s.pace.batchCount+len(s.inFlight)), nil
}

func isRediscoveryOver(s *sequencer) bool {
	return s.work.canLeaveOver(s.work.weighMissingAbsences(s.stall.isSlow()), s.stall.isBlocked()) || s.stall.isStalled()
}

func leaveRediscovery(s *sequencer) {
	s.rediscovery.hasStalled, s.starLoadLimit = s.rediscovery.hasStalled || s.stall.isStalled(), 0
	s.stall, s.work = newStallDetector(s.pace.batchCount+len(s.inFlight)), nil
}

func listRediscoveryDemand(s *sequencer) demand {
	return demand{requests: s.work.requests, isPerturbed: s.stall.needsPerturbation(), awaitsHorizon: true, awaitsAbsences: true}
}

// getPlanningTable returns the table whose undecided pairs are the work of the current stage.
func (s *sequencer) getPlanningTable() *pairs.Table {
	if s.rediscovery != nil && (s.stage == measurement.StageRediscover || s.pairs != nil) {
		return s.rediscovery.table
	}
	return s.state.GetTable()
}

// estimateRediscoverySeconds returns the remaining time of the phase. Its layers are about those of a pass of proofs.
func (s *sequencer) estimateRediscoverySeconds() float64 {
	horizonSeconds, passSeconds := s.record.Settings.AbsenceHorizon.Seconds(), s.estimatePassTime().Seconds()
	switch {
	case s.rediscovery == nil:
		return passSeconds + horizonSeconds
	case s.getPlanningTable() != s.rediscovery.table:
		return 0
	case s.work.undecidedPairCount > 0:
		return max(0, passSeconds-(s.pace.probingTime-s.rediscovery.startedAt).Seconds()) + horizonSeconds
	default:
		return horizonSeconds / 2
	}
}
