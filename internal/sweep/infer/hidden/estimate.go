package hidden

import (
	"math"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// These constants apply to repetition.
const (
	// degreeEscapeRatio is the factor by which each link beyond its second reduces the
	// chance that a relay escapes all tests.
	degreeEscapeRatio = 0.25
	// falseLinksPerRelay allows for relays that always copy the same peer, at any degree.
	// journal/hidden-relays.md has the measured rates.
	falseLinksPerRelay = 0.25
)

// Estimate is the extent of the hidden relays and of their effect on the map.
type Estimate struct {
	RelayCount, FalseLinkCount float64
}

// IsRefusalCertain reports whether the estimate will exceed maxFalseLinks after any tests.
func (a *Assessment) IsRefusalCertain(maxFalseLinks float64) bool {
	return a.IsRepeating() && maxFalseLinks < falseLinksPerRelay
}

// EstimateRisk returns the estimate for a map of the links that meet their requirements.
// It assumes that hidden relays have the degree distribution of the mapped peers.
func (a *Assessment) EstimateRisk(mapped pairs.Set) Estimate {
	if !a.isDetected || mapped.Count() == 0 {
		return Estimate{}
	}
	degrees, failedPairCounts := make([]int, a.state.GetPeerCount()), make([]int, a.state.GetPeerCount())
	for link := range a.state.Histories() {
		if link.IsOpen() && !link.IsReopened() {
			degrees[link.A]++
			degrees[link.B]++
		} else if link.HasFailedOpenRun() {
			failedPairCounts[link.A]++
			failedPairCounts[link.B]++
		}
	}
	var degreeSum, unflaggedCount, escapeSum float64
	for peer := range mapped.All() {
		degreeSum += float64(degrees[peer])
		escapeSum += a.getEscapeProbability(peer, degrees[peer])
		if !a.isFlagged(peer) && failedPairCounts[peer] < 2 { // one is probably a link that closed
			unflaggedCount++
		}
	}
	// The number of relays at a peer is about Poisson, and an unflagged peer has none.
	peerCount := float64(mapped.Count())
	relaysPerPeer := math.Log(peerCount / max(unflaggedCount, 0.5))
	relayCount := max(relaysPerPeer*peerCount*peerCount/max(degreeSum, peerCount),
		float64(a.state.SelectPeers(a.state.WasUnreachable).Count()), 1)
	if !a.IsRepeating() {
		return Estimate{RelayCount: relayCount} // each published link has an exclusive proof on both sides of the instant
	}
	return Estimate{
		RelayCount:     relayCount,
		FalseLinkCount: a.tail.estimateSurvivorCount(a.basePassCount) + relayCount*(falseLinksPerRelay+escapeSum/peerCount),
	}
}

// getEscapeProbability returns the chance that a relay with the degree of peer leaves a
// false link that never fails. A relay with two links always does.
func (a *Assessment) getEscapeProbability(peer measurement.PeerIndex, visibleDegree int) float64 {
	degree := visibleDegree
	if a.isFlagged(peer) {
		degree++
	}
	if degree < 2 {
		return 0
	}
	return math.Pow(degreeEscapeRatio, float64(degree-2))
}
