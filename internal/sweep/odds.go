package sweep

import (
	"math"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/parallel"
	"gossipmap/internal/sweep/infer"
)

const (
	// oddsSampleCount is the number of peers whose pairs a histogram samples, besides the hubs.
	oddsSampleCount = 2000
	// Degrees and counts of common neighbors are grouped in logarithmic buckets.
	bucketsPerDoubling = 5
	bucketCount        = 80
)

func selectBucket(count int) int {
	return min(int(bucketsPerDoubling*math.Log2(float64(1+count))), bucketCount-1)
}

func newPairHistogram(links []*infer.History, peerCount int) *pairHistogram {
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
	// A peer is sampled in proportion to its degree, because the classes of hubs have few pairs.
	share := 0.0
	for _, peer := range linkedPeers {
		chance := min(1, oddsSampleCount*float64(len(h.neighbors[peer]))/float64(2*len(links)))
		if share += chance; share >= 1 {
			share--
			h.addPairs(peer, 1/chance)
		}
	}
	return h
}

func (c pairClass) getOdds() float64 { return c.linkCount / (1 + max(0, c.pairCount-c.linkCount)) }

// getMeanOdds returns the mean of listOdds over the histogram's links.
func (h *pairHistogram) getMeanOdds() float64 {
	var oddsSum, linkCount float64
	for commonBucket := range h.classes {
		for _, class := range &h.classes[commonBucket] {
			oddsSum, linkCount = oddsSum+class.linkCount*class.getOdds(), linkCount+class.linkCount
		}
	}
	return oddsSum / max(linkCount, 1)
}

// listOdds returns, for each of links, the ratio of linked to unlinked pairs in its class. It is
// fastest if links is sorted by A.
func (h *pairHistogram) listOdds(links []*infer.History) []float64 {
	odds := make([]float64, len(links))
	parallel.ProcessRanges(len(links), linksPerTask, func(start, end int) {
		markedBy := make([]measurement.PeerIndex, len(h.neighbors)) // 1 more than a neighbor's index
		for index := start; index < end; index++ {
			a, b, commonCount := links[index].A, links[index].B, 0
			if index == start || a != links[index-1].A {
				for _, neighbor := range h.neighbors[a] {
					markedBy[neighbor] = a + 1
				}
			}
			for _, neighbor := range h.neighbors[b] {
				if markedBy[neighbor] == a+1 {
					commonCount++
				}
			}
			odds[index] = h.getClass(a, b, commonCount).getOdds()
		}
	})
	raiseToPeerMeans(links, odds, len(h.neighbors))
	return odds
}

// raiseToPeerMeans gives each link at least the lower of the mean odds at its two ends. A link at the
// edge of a cluster resembles the many unlinked pairs just outside it, but returns as its neighbors do.
func raiseToPeerMeans(links []*infer.History, odds []float64, peerCount int) {
	sums, counts := make([]float64, peerCount), make([]float64, peerCount)
	for index, link := range links {
		for _, peer := range [...]measurement.PeerIndex{link.A, link.B} {
			sums[peer], counts[peer] = sums[peer]+odds[index], counts[peer]+1
		}
	}
	for index, link := range links {
		odds[index] = max(odds[index], min(sums[link.A]/counts[link.A], sums[link.B]/counts[link.B]))
	}
}

func (h *pairHistogram) getClass(a, b measurement.PeerIndex, commonCount int) *pairClass {
	return &h.classes[selectBucket(commonCount)][h.degreeBuckets[a]+h.degreeBuckets[b]]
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

// addPairs counts each pair of peer weight times.
func (h *pairHistogram) addPairs(peer measurement.PeerIndex, weight float64) {
	for bucket, count := range &h.peerCounts {
		h.classes[0][h.degreeBuckets[peer]+bucket].pairCount += weight * count
	}
	reached := h.countCommonNeighbors(peer)
	for _, neighbor := range h.neighbors[peer] {
		h.getClass(peer, neighbor, h.commonCounts[neighbor]).linkCount += weight
	}
	for _, partner := range reached {
		if h.getClass(peer, partner, 0).pairCount -= weight; partner != peer {
			h.getClass(peer, partner, h.commonCounts[partner]).pairCount += weight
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
