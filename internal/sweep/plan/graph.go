package plan

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// graph holds the links that a batch must be planned around: the table's candidates that are
// not doubtful, and the presumed links of early hits and proof requests.
type graph struct {
	// presumed holds each peer's links that are not candidates.
	presumed [][]peerIndex
	// doubtful holds the other ends of each peer's doubtful pairs, in ascending order.
	doubtful [][]peerIndex
	// neighbors[offsets[p]:offsets[p+1]] holds the neighbors of a usable peer p.
	neighbors []peerIndex
	offsets   []int32
	// delays is parallel to neighbors. An unknown delay is 0.
	delays []milliseconds
}

func (g *graph) getNeighbors(peer peerIndex) []peerIndex {
	return g.neighbors[g.offsets[peer]:g.offsets[peer+1]]
}

func (g *graph) getDelays(peer peerIndex) []milliseconds {
	return g.delays[g.offsets[peer]:g.offsets[peer+1]]
}

func (b *batch) buildGraph() {
	b.indexDoubtfulPairs()
	b.findPresumedLinks()
	b.offsets = make([]int32, b.peerCount+1)
	for peer := range peerIndex(b.peerCount) {
		if b.offsets[peer+1] = b.offsets[peer]; b.usable.Contains(peer) {
			b.offsets[peer+1] += int32(len(b.Table.GetNeighbors(peer)) - len(b.doubtful[peer]) + len(b.presumed[peer]))
		}
	}
	b.neighbors, b.delays = make([]peerIndex, b.offsets[b.peerCount]), make([]milliseconds, b.offsets[b.peerCount])
	splitRange(b.peerCount, func(first, end int) {
		for peer := peerIndex(first); int(peer) < end; peer++ {
			if b.usable.Contains(peer) {
				b.fillNeighbors(peer)
			}
		}
	})
}

func (b *batch) fillNeighbors(peer peerIndex) {
	neighbors, delays, links, doubtful := b.getNeighbors(peer)[:0], b.getDelays(peer), b.Timing.getLinks(peer), b.doubtful[peer]
	for _, neighbor := range b.Table.GetNeighbors(peer) {
		if len(doubtful) > 0 && doubtful[0] == neighbor {
			doubtful = doubtful[1:]
			continue
		}
		for ; len(links) > 0 && links[0].neighbor <= neighbor; links = links[1:] {
			if links[0].neighbor == neighbor {
				delays[len(neighbors)] = links[0].delay
			}
		}
		neighbors = append(neighbors, neighbor)
	}
	copy(b.getNeighbors(peer)[len(neighbors):], b.presumed[peer])
}

func (b *batch) indexDoubtfulPairs() {
	b.doubtful = make([][]peerIndex, b.peerCount)
	for _, pair := range b.Doubtful {
		b.doubtful[pair.Source], b.doubtful[pair.Sink] = append(b.doubtful[pair.Source], pair.Sink), append(b.doubtful[pair.Sink], pair.Source)
	}
	for _, partners := range b.doubtful {
		slices.Sort(partners)
	}
}

func (b *batch) findPresumedLinks() {
	b.presumed = make([][]peerIndex, b.peerCount)
	for _, hits := range b.EarlyHits {
		for _, hit := range hits {
			if b.isUsable(hit) && (b.Table.IsUndecided(hit.Sink, hit.Source) || slices.Contains(b.doubtful[hit.Sink], hit.Source)) {
				b.presumeLink(hit)
			}
		}
	}
	isPresumed := make([]bool, len(b.Proofs))
	splitRange(len(b.Proofs), func(first, end int) {
		for index, proof := range b.Proofs[first:end] {
			isPresumed[first+index] = b.isUsable(proof.Probe) && b.Table.GetState(min(proof.Source, proof.Sink), max(proof.Source, proof.Sink)) != pairs.Candidate
		}
	})
	for index, proof := range b.Proofs {
		if isPresumed[index] {
			b.presumeLink(proof.Probe)
		}
	}
}

func (g *graph) presumeLink(link measurement.Probe) {
	if !slices.Contains(g.presumed[link.Sink], link.Source) {
		g.presumed[link.Sink] = append(g.presumed[link.Sink], link.Source)
		g.presumed[link.Source] = append(g.presumed[link.Source], link.Sink)
	}
}
