package analysis

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"gonum.org/v1/gonum/graph/community"
	"gonum.org/v1/gonum/graph/simple"

	"gossipmap/internal/serve/finding"
	"gossipmap/snapshot/snapshottest"

	gonumgraph "gonum.org/v1/gonum/graph"
)

func TestRandomMapIsWithinItsEnsemble(t *testing.T) {
	var outsideCount, comparisonCount int
	for seed := range uint64(40) {
		for _, comparison := range mustAnalyze(t, snapshottest.NewRandom(100, 250, seed), finding.Options{Seed: seed, TrialCount: 2}).Ensemble.Metrics {
			if comparisonCount++; comparison.Relation != finding.RelationWithin {
				outsideCount++
			}
		}
	}
	t.Logf("%d of %d values are outside their interval", outsideCount, comparisonCount)
	assert.Positive(t, outsideCount)
	assert.Less(t, outsideCount, comparisonCount*6/100)
}

func TestModularityEqualsThatOfGonum(t *testing.T) {
	g := newTestAnalyzer(t, snapshottest.NewRandom(200, 500, 1), finding.Options{}).graph
	communities := findCommunities(g, g.shufflePeers(0, 0))
	reference, members := simple.NewUndirectedGraph(), make([][]gonumgraph.Node, len(g.peers))
	for peer, index := range communities {
		reference.AddNode(simple.Node(peer))
		members[index] = append(members[index], simple.Node(peer))
	}
	for _, link := range g.edges {
		reference.SetEdge(simple.Edge{F: simple.Node(link.a), T: simple.Node(link.b)})
	}
	assert.InDelta(t, community.Q(reference, members, 1), summarizeCommunities(g, communities).Modularity, 1e-9)
}
