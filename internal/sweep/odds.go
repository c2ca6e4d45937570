package sweep

import (
	"math"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
)

const (
	// oddsSampleCount is the number of peers whose pairs estimateLinkOdds reads.
	oddsSampleCount = 2000
	// Degrees and counts of common neighbors are grouped in logarithmic buckets.
	bucketsPerDoubling = 2
	bucketCount        = 48
)

func selectBucket(count int) int {
	return min(int(bucketsPerDoubling*math.Log2(float64(1+count))), bucketCount-1)
}

// estimateLinkOdds returns the mean, over links, of the ratio of linked to unlinked pairs
// in the link's class.
func estimateLinkOdds(links []*infer.History, peerCount int) float64 {
	h := &pairHistogram{neighbors: make([][]measurement.PeerIndex, peerCount), degreeBuckets: make([]int, peerCount), commonCounts: make([]int, peerCount)}
	for _, link := range links {
		h.neighbors[link.A], h.neighbors[link.B] = append(h.neighbors[link.A], link.B), append(h.neighbors[link.B], link.A)
	}
	var linkedPeers []measurement.PeerIndex
	for peer, neighbors := range h.neighbors {
		if len(neighbors) > 0 {
			linkedPeers, h.degreeBuckets[peer] = append(linkedPeers, measurement.PeerIndex(peer)), selectBucket(len(neighbors))
			h.peerCounts[h.degreeBuckets[peer]]++
		}
	}
	for index := 0; index < len(linkedPeers); index += 1 + len(linkedPeers)/oddsSampleCount {
		h.addPairs(linkedPeers[index])
	}
	var oddsSum, linkCount float64
	for commonBucket := range h.classes {
		for _, class := range &h.classes[commonBucket] {
			oddsSum += class.linkCount * class.linkCount / (1 + class.pairCount - class.linkCount)
			linkCount += class.linkCount
		}
	}
	return oddsSum / max(linkCount, 1)
}

// pairHistogram counts the pairs of linked peers by class.
type pairHistogram struct {
	// classes is indexed by the bucket of a pair's common neighbors, and by the sum of
	// the buckets of its degrees.
	classes [bucketCount][2 * bucketCount]pairClass
	// peerCounts is indexed by the bucket of the degree.
	peerCounts [bucketCount]float64
	// These are indexed by peer. commonCounts is zero between calls of addPairs.
	neighbors                   [][]measurement.PeerIndex
	degreeBuckets, commonCounts []int
}

type pairClass struct {
	pairCount, linkCount float64
}

func (h *pairHistogram) addPairs(peer measurement.PeerIndex) {
	getClass := func(partner measurement.PeerIndex, commonCount int) *pairClass {
		return &h.classes[selectBucket(commonCount)][h.degreeBuckets[peer]+h.degreeBuckets[partner]]
	}
	for bucket, count := range &h.peerCounts {
		h.classes[0][h.degreeBuckets[peer]+bucket].pairCount += count
	}
	reached := h.countCommonNeighbors(peer)
	for _, neighbor := range h.neighbors[peer] {
		getClass(neighbor, h.commonCounts[neighbor]).linkCount++
	}
	for _, partner := range reached {
		if getClass(partner, 0).pairCount--; partner != peer {
			getClass(partner, h.commonCounts[partner]).pairCount++
		}
		h.commonCounts[partner] = 0
	}
}

// countCommonNeighbors fills commonCounts, and returns the peers with a count above 0, peer among them.
func (h *pairHistogram) countCommonNeighbors(peer measurement.PeerIndex) (reached []measurement.PeerIndex) {
	for _, neighbor := range h.neighbors[peer] {
		for _, partner := range h.neighbors[neighbor] {
			if h.commonCounts[partner]++; h.commonCounts[partner] == 1 {
				reached = append(reached, partner)
			}
		}
	}
	return reached
}
