package sweep

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
	"gossipmap/internal/sweep/pairing"
	"gossipmap/internal/sweep/pairs"
)

// riskClass divides the pairs into groups, each of which bears the risk that its own failures show.
type riskClass uint8

const (
	classUnscreened riskClass = iota
	classScreened
	// Among dense relays, a pair has passed before the fills, or later. A later one can have an end without such a link.
	classEarly
	classLate
	classNewPeer
	classCount
)

// riskGroup is a pairing.Group with the index of each of its links.
type riskGroup struct {
	pairing.Group
	indexes []int
}

func (e *Engine) groupByRisk(links []provedLink) (groups [classCount]riskGroup) {
	earlyPeers, areRelaysDense := pairs.NewSet(e.state.GetPeerCount()), e.densityTask.areRelaysDense()
	for _, link := range links {
		if areRelaysDense && e.state.GetScreening(link.History).PrecedesFills {
			earlyPeers.Add(link.A)
			earlyPeers.Add(link.B)
		}
	}
	getGroup := func(pair measurement.Probe, screening infer.Screening) *riskGroup {
		switch {
		case !areRelaysDense && screening.IsComplete:
			return &groups[classScreened]
		case !areRelaysDense:
			return &groups[classUnscreened]
		case screening.PrecedesFills:
			return &groups[classEarly]
		case earlyPeers.Contains(pair.Source) && earlyPeers.Contains(pair.Sink):
			return &groups[classLate]
		default:
			return &groups[classNewPeer]
		}
	}
	for index, link := range links {
		group := getGroup(getProbe(link.History), e.state.GetScreening(link.History))
		group.Links, group.indexes = append(group.Links, getProbe(link.History)), append(group.indexes, index)
	}
	for pair, screening := range e.state.ControlFailures() {
		group := getGroup(pair, screening)
		group.Failures = append(group.Failures, pair)
	}
	if !areRelaysDense {
		return groups
	}
	_, relayedDegree := e.densityTask.sample.EstimateDegrees()
	for pair, screening := range e.state.FilledOnlyPasses() {
		group := getGroup(pair, screening)
		group.FreshPaths, group.RelayedDegree = append(group.FreshPaths, pair), relayedDegree
	}
	// A control probe at a joiner shows no absence, so the other late pairs stand for those of joiners.
	newPeerCount := e.selectMappedPeers().Count() - earlyPeers.Count()
	groups[classNewPeer].FreshPaths = groups[classLate].FreshPaths
	groups[classNewPeer].RelayedDegree = relayedDegree * 2 * float64(max(0, newPeerCount)) / float64(max(1, earlyPeers.Count()))
	return groups
}

// addTwoPathRisks adds to the risk of each link the chance that two paths have carried its probes, and returns their sum.
func (e *Engine) addTwoPathRisks(links []provedLink, closureRate float64) (sum float64) {
	groups, failureCount := e.groupByRisk(links), 0
	for _, group := range groups {
		failureCount += len(group.Failures)
	}
	passRates := e.estimatePassRates(min(1, closureRate*e.state.SumControlSeconds()/float64(max(1, failureCount))))
	for _, group := range groups {
		for index, risk := range pairing.EstimateRisks(group.Group, e.state.GetTable(), passRates, &e.pairs.transits) {
			links[group.indexes[index]].risk += risk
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
// Among dense relays, only the links that have not passed before the fills need it.
func needsScreening(s *sequencer) bool {
	if s.densityTask.areRelaysDense() {
		return s.stage == measurement.StageScreen && s.pairs.isRefreshed
	}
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
