package hidden

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/infer"
)

const (
	// localPassFactor multiplies the second longest failed run at a link's ends, and a
	// longer run is squared. It shows a relay that copies that end most of the time.
	localPassFactor = 3
	// sharedRelaySignificance is the probability below which the common intermittent
	// partners of two peers do not count as chance.
	sharedRelaySignificance = 0.005
)

// intermittenceGraph has an edge for each intermittent pair. The neighbors of one
// hidden relay form a dense cluster in it.
type intermittenceGraph struct {
	edges []*infer.History
	// partners holds each peer's adjacent peers in ascending order.
	partners [][]measurement.PeerIndex
	// longestRuns holds the longest failed runs of each peer's edges in descending order.
	longestRuns [][3]int
}

func newIntermittenceGraph(state *infer.State, failedPairs []*infer.History, strictOnly bool) *intermittenceGraph {
	graph := &intermittenceGraph{
		partners:    make([][]measurement.PeerIndex, state.GetPeerCount()),
		longestRuns: make([][3]int, state.GetPeerCount()),
	}
	for _, history := range failedPairs {
		if state.IsIntermittent(history, strictOnly) {
			graph.edges = append(graph.edges, history)
			graph.addPartner(history.A, history.B, history.GetLongestFailedRun())
			graph.addPartner(history.B, history.A, history.GetLongestFailedRun())
		}
	}
	return graph
}

func (g *intermittenceGraph) addPartner(peer, partner measurement.PeerIndex, runLength int) {
	g.partners[peer] = append(g.partners[peer], partner)
	for index, longest := range g.longestRuns[peer] {
		if runLength > longest {
			g.longestRuns[peer][index], runLength = runLength, longest
		}
	}
}

func (g *intermittenceGraph) hasPartner(peer measurement.PeerIndex) bool {
	return len(g.partners[peer]) > 0
}

// hasCluster reports whether two edges share a peer. One edge alone can be a link that
// opened and closed within seconds.
func (g *intermittenceGraph) hasCluster() bool {
	return slices.ContainsFunc(g.partners, func(partners []measurement.PeerIndex) bool { return len(partners) >= 2 })
}

// getLocalPassCount returns the passes that the failed runs at the pair's ends add to
// its requirement. It disregards one run of length ownRun at each end.
func (g *intermittenceGraph) getLocalPassCount(pair *infer.History, ownRun int) int {
	secondLongest := 0
	for _, runs := range [2][3]int{g.longestRuns[pair.A], g.longestRuns[pair.B]} {
		if ownRun >= runs[1] {
			secondLongest = max(secondLongest, runs[2])
		} else {
			secondLongest = max(secondLongest, runs[1])
		}
	}
	return secondLongest * max(localPassFactor, secondLongest)
}

// hasSharedRelay reports whether the pair's ends have more common partners than chance
// explains. meanCount^n/n! bounds the probability of n or more.
func (g *intermittenceGraph) hasSharedRelay(pair *infer.History) bool {
	first, second := g.partners[pair.A], g.partners[pair.B]
	meanCount := float64(len(first)*len(second)) / float64(len(g.partners))
	probability, commonCount := 1.0, 0.0
	for len(first) > 0 && len(second) > 0 {
		switch {
		case first[0] < second[0]:
			first = first[1:]
		case first[0] > second[0]:
			second = second[1:]
		default:
			commonCount++
			probability *= meanCount / commonCount
			first = first[1:]
		}
	}
	return probability < sharedRelaySignificance
}

// listMargins returns, for each edge, the highest base pass count at which it would have
// been published had it not failed in the end. Edges that are suspect anyway have none.
func (g *intermittenceGraph) listMargins() []int {
	var margins []int
	for _, edge := range g.edges {
		runLength := edge.GetLongestFailedRun()
		localCount := g.getLocalPassCount(edge, runLength)
		if margin := runLength - localCount; margin >= minMargin && localCount <= maxLocalPassCount && !g.hasSharedRelay(edge) {
			margins = append(margins, margin)
		}
	}
	return margins
}
