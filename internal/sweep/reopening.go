package sweep

import (
	"math"
	"time"

	"gossipmap/internal/measurement"
)

const (
	// minClosureRate is the share of the links that is assumed to close each second, 5% an
	// hour, if a sweep sees fewer close. A small sweep often sees none.
	minClosureRate = 0.05 / 3600
	// linkOddsSampleCount is the number of peers whose pairs estimateLinkOdds reads.
	linkOddsSampleCount = 2000
)

// churnRates holds the chance, for each second, that a link closes, and that its pair is then linked again.
type churnRates struct {
	closureRate, returnRate float64
}

func (e *Engine) estimateChurnRates(links []provedLink) churnRates {
	churn := e.state.MeasureChurn()
	closureRate := max(minClosureRate, float64(churn.ClosureCount)/max(churn.LinkSeconds, 1))
	// In a steady state, each kind of pair gains as many links as it loses.
	returnRate := closureRate * estimateLinkOdds(links, e.state.GetPeerCount())
	// The returns themselves are too few for a rate, unless peers redial their neighbors.
	if expectedCount := returnRate * churn.ClosedSeconds; float64(churn.ReturnCount) > 2+expectedCount+3*math.Sqrt(expectedCount) {
		returnRate = float64(churn.ReturnCount) / max(churn.ClosedSeconds, 1)
	}
	return churnRates{closureRate, returnRate}
}

// estimateReopenedLinks returns the expected number of links that closed after their first
// proof and before the instant, and reopened between the instant and their second proof. It
// takes no credit for the transit test, because a new connection can have the old one's delay.
func (r churnRates) estimateReopenedLinks(links []provedLink, instant time.Time) (count float64) {
	for _, link := range links {
		before, after := instant.Sub(link.evidence[0].ObservedAt.Time()), link.evidence[1].ObservedAt.Time().Sub(instant)
		count += r.closureRate * before.Seconds() * min(1, r.returnRate*after.Seconds())
	}
	return count
}

// estimateLinkOdds returns the mean, over links, of the ratio of linked to unlinked pairs
// among the pairs with as many common neighbors as the link's ends have.
func estimateLinkOdds(links []provedLink, peerCount int) float64 {
	neighbors := make([][]measurement.PeerIndex, peerCount)
	for _, link := range links {
		neighbors[link.A], neighbors[link.B] = append(neighbors[link.A], link.B), append(neighbors[link.B], link.A)
	}
	var linkedPeers []measurement.PeerIndex
	for peer := range neighbors {
		if len(neighbors[peer]) > 0 {
			linkedPeers = append(linkedPeers, measurement.PeerIndex(peer))
		}
	}
	histogram := pairHistogram{neighbors: neighbors, commonCounts: make([]int, peerCount), pairCounts: make([]int, peerCount), linkCounts: make([]int, peerCount)}
	for index := 0; index < len(linkedPeers); index += 1 + len(linkedPeers)/linkOddsSampleCount {
		histogram.addPeer(linkedPeers[index], len(linkedPeers)-1)
	}
	var oddsSum, linkCount float64
	for commonCount, count := range histogram.linkCounts {
		oddsSum += float64(count) * float64(count) / float64(1+histogram.pairCounts[commonCount]-count)
		linkCount += float64(count)
	}
	return oddsSum / max(linkCount, 1)
}

// pairHistogram counts pairs and links by the number of common neighbors of their ends.
type pairHistogram struct {
	neighbors              [][]measurement.PeerIndex
	pairCounts, linkCounts []int
	// commonCounts is indexed by peer, and is zero between calls of addPeer.
	commonCounts []int
}

// addPeer adds the pairCount pairs of peer.
func (h *pairHistogram) addPeer(peer measurement.PeerIndex, pairCount int) {
	var reached []measurement.PeerIndex
	for _, neighbor := range h.neighbors[peer] {
		for _, partner := range h.neighbors[neighbor] {
			if h.commonCounts[partner]++; h.commonCounts[partner] == 1 && partner != peer {
				reached = append(reached, partner)
			}
		}
	}
	for _, neighbor := range h.neighbors[peer] {
		h.linkCounts[h.commonCounts[neighbor]]++
	}
	h.pairCounts[0] += pairCount - len(reached)
	for _, partner := range reached {
		h.pairCounts[h.commonCounts[partner]]++
		h.commonCounts[partner] = 0
	}
	h.commonCounts[peer] = 0
}
