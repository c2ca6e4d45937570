package sweep

import (
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// minFalseLinksPerRelay is what a hidden relay with two links leaves if the defense is waived.
const minFalseLinksPerRelay = 1.0

// reopenedCountMargin makes the published estimate of reopened links err on the high side.
const reopenedCountMargin = 1.5

func (e *Engine) isDefenseWaived() bool {
	return !e.record.Settings.ExclusiveChannels
}

// isExclusionDoubtful reports whether pairs that may have failed because a hidden relay
// carried their markers have passed again in exclusive batches.
func (e *Engine) isExclusionDoubtful(proved *provedMap) bool {
	return e.record.Settings.ExclusiveChannels && !e.record.Settings.ReusedChannels && e.state.IsRelayDetected() && proved.churn.hasExcessReturns
}

func (e *Engine) selectMappedPeers() pairs.Set {
	return e.state.SelectPeers(func(peer measurement.PeerIndex) bool { return e.state.IsMeasurable(peer) && e.state.HasEchoed(peer) })
}

// estimateRisk returns the estimates of proved, or an error if they exceed max_false_links.
func (e *Engine) estimateRisk(proved *provedMap) (snapshot.Coverage, error) {
	relayCount := e.state.EstimateRelayCount(e.selectMappedPeers())
	relayedCount, reopenedCount := 0.0, sumRisks(proved.links)
	if e.isDefenseWaived() || e.isExclusionDoubtful(proved) {
		// A relay that always copies one neighbor links it to each of the others.
		relayedCount = relayCount * max(minFalseLinksPerRelay, e.getMeanDegree())
	}
	coverage := snapshot.Coverage{EstimatedHiddenRelays: relayCount, ExpectedFalseLinks: relayedCount + reopenedCount}
	if limit := e.record.Settings.MaxFalseLinks; coverage.ExpectedFalseLinks > limit {
		return coverage, measurement.NewRefusal(RefusalFalseLinks, "the map is expected to have %.3g false links, which exceeds max_false_links (%g): "+
			"%.3g through hidden relays, of which about %.0f were detected, and %.3g that closed and reopened around the instant, or that two paths have carried",
			coverage.ExpectedFalseLinks, limit, relayedCount, relayCount, reopenedCount)
	}
	return coverage, nil
}

// estimateLikelyFalseLinks is estimateRisk at the estimated closure rate, not at its bound.
func (e *Engine) estimateLikelyFalseLinks(proved *provedMap) float64 {
	coverage, _ := e.estimateRisk(proved) // the estimate is also valid above the limit
	return coverage.ExpectedFalseLinks - sumRisks(proved.links) + proved.likelyRisk
}
