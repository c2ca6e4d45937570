package sweep

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairing"
	"gossipmap/internal/sweep/pairs"
)

// addTwoPathRisks adds to the risk of each link the chance that two paths have carried its probes, and returns their sum.
func (e *Engine) addTwoPathRisks(links []provedLink, closureRate float64) (sum float64) {
	// groups and indexes are indexed by whether a pair has passed the screening.
	groups, indexes := map[bool]*pairing.Group{false: {}, true: {}}, map[bool][]int{}
	for index, link := range links {
		isScreened := link.CountVariedPasses() >= infer.ScreenedPassCount
		groups[isScreened].Links, indexes[isScreened] = append(groups[isScreened].Links, getProbe(link.History)), append(indexes[isScreened], index)
	}
	for pair, isScreened := range e.state.ControlFailures() {
		groups[isScreened].Failures = append(groups[isScreened].Failures, pair)
	}
	failureCount := max(1, len(groups[false].Failures)+len(groups[true].Failures))
	passRates := e.estimatePassRates(min(1, closureRate*e.state.SumControlSeconds()/float64(failureCount)))
	for _, isScreened := range [...]bool{false, true} {
		for index, risk := range pairing.EstimateRisks(*groups[isScreened], e.state.GetTable(), passRates, &e.pairs.transits) {
			links[indexes[isScreened][index]].risk += risk
			sum += risk
		}
	}
	return sum
}

// estimatePassRates takes pairing.Evidence.ClosureShare.
func (e *Engine) estimatePassRates(closureShare float64) pairing.Weights {
	return e.pairs.census.EstimatePassRates(pairing.Evidence{
		RelayCount: e.state.EstimateRelayCount(e.selectMappedPeers()), FreshPairCount: e.state.CountFreshPaths(), ClosureShare: closureShare,
		IsLink: func(pair measurement.Probe) bool {
			link := e.state.GetHistory(pair.Source, pair.Sink)
			return link != nil && link.HasDirectControlPass()
		},
	}, e.state.GetTable())
}

// needsScreening reports whether non-expiring relays carry so many pairs that the risk of two paths demands a complete screening.
func needsScreening(s *sequencer) bool {
	if p := s.pairs; p.unstableRiskExpiresAt <= s.pace.probingTime {
		p.unstableRisk, p.unstableRiskExpiresAt = 0, s.pace.probingTime+forecastLifetime
		if unstable := s.state.ListUnstablePairs(); len(unstable) > 0 {
			p.unstableRisk = pairing.EstimateSecondPaths(unstable, s.state.GetTable(), s.estimatePassRates(0))
		}
	}
	return s.pairs.unstableRisk > screenedRiskShare*s.getHighRisk()
}

// needsCensus reports whether a census is due. It follows the replays, while their results are awaited.
func needsCensus(s *sequencer) bool {
	return s.hasInstant() && !s.pairs.hasCensus && !s.pairs.HasCensusInFlight() && canUsePair(s) && s.pairs.GetSupply() != nil
}

// needsAnotherCensus reports whether the map would withhold links, and a longer census may lower the estimate of the pass rate.
func needsAnotherCensus(s *sequencer) bool {
	if s.pairs == nil || s.pairs.census.IsPrecise() || len(s.pairs.ListUnusedPairs()) == 0 || !canUsePair(s) || !hasSpareTime(s) {
		return false
	}
	proved, err := s.collectProvedMap() // BuildSnapshot reports an error
	return err == nil && sumRisks(proved.links) > s.record.Settings.MaxFalseLinks && 2*proved.twoPathRisk > s.record.Settings.MaxFalseLinks
}

func (e *Engine) planCensus(slot batchSlot) measurement.Plan {
	table, usable := e.state.GetTable(), e.selectDecidedPeers(slot.usable)
	nonSinks := pairs.NewSet(table.GetPeerCount(), slot.NonSinks...)
	layers := pairing.PlanCensus(table, usable, nonSinks, slot.Shape.LayerCount, e.random)
	if len(layers) == 0 { // its result still ends the census
		layers = make([]measurement.Layer, 1)
	}
	return measurement.Plan{Layers: layers}
}

// hasTransitMismatch reports whether link is withheld for its transits. A link beside a faster path through an old relay has a slower
// replay too, and needs no relay without the fills. It only bears more of the risk, unless the census shows that such a relay may exist.
func (e *Engine) hasTransitMismatch(link *infer.History) bool {
	p, probe := e.pairs, getProbe(link)
	return p != nil && p.transits.IsMismatch(probe) && (p.census.HasHit() || !p.transits.IsReplaySlower(probe))
}
