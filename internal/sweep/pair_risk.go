package sweep

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairing"
	"gossipmap/internal/sweep/pairs"
)

// addTwoPathRisks adds to the risk of each link the chance that two paths have carried its probes, and returns their sum.
func (e *Engine) addTwoPathRisks(links []provedLink) (sum float64) {
	// groups and indexes are indexed by whether a pair has passed the screening.
	groups, indexes := map[bool]*pairing.Group{false: {}, true: {}}, map[bool][]int{}
	for index, link := range links {
		isScreened := link.CountVariedPasses() >= infer.ScreenedPassCount
		groups[isScreened].Links, indexes[isScreened] = append(groups[isScreened].Links, getProbe(link.History)), append(indexes[isScreened], index)
	}
	for pair, isScreened := range e.state.ControlFailures() {
		groups[isScreened].Failures = append(groups[isScreened].Failures, pair)
	}
	passRates := e.pairs.census.EstimatePassRates(e.state.EstimateRelayCount(e.selectMappedPeers()), e.state.CountFreshPaths(), e.state.GetTable())
	for _, isScreened := range [...]bool{false, true} {
		for index, risk := range pairing.EstimateRisks(*groups[isScreened], e.state.GetTable(), passRates, &e.pairs.transits) {
			links[indexes[isScreened][index]].risk += risk
			sum += risk
		}
	}
	return sum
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
