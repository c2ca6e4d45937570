package sweep

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/delay"
	"gossipmap/internal/sweep/hidden"
	"gossipmap/internal/sweep/infer"
)

// knownGraph is what the sweep knows of the reachable peers. Its slices and its map are never modified, so a copy is an immutable hidden.View.
type knownGraph struct {
	isListed []bool
	// neighbors is nil until buildView needs it.
	neighbors [][]measurement.PeerIndex
	delays    map[[2]measurement.PeerIndex]float32
}

func (g *knownGraph) IsListed(peer measurement.PeerIndex) bool { return g.isListed[peer] }

func (g *knownGraph) GetNeighbors(peer measurement.PeerIndex) []measurement.PeerIndex {
	if int(peer) >= len(g.neighbors) { // a joiner
		return nil
	}
	return g.neighbors[peer]
}

func (g *knownGraph) EstimateDelay(link measurement.Probe) float32 { return g.delays[link.Normalize()] }

func (g *knownGraph) discardNeighbors() { g.neighbors = nil }

func (g *knownGraph) buildView(e *Engine) hidden.View {
	if table := e.state.GetTable(); g.neighbors == nil {
		g.neighbors = make([][]measurement.PeerIndex, table.GetPeerCount())
		for peer := range g.neighbors {
			g.neighbors[peer] = slices.Clone(table.GetNeighbors(measurement.PeerIndex(peer)))
		}
	}
	g.isListed = slices.Clone(e.state.GetRoster().Listed)
	return new(*g)
}

// estimateDelays fits the delays of all links to their proofs and timing batches so far. If the solver fails, none is known.
func (g *knownGraph) estimateDelays(e *Engine) {
	var transits [][]delay.Transit
	var proofs []infer.Proof
	links := listCandidates(&e.state)
	for _, link := range links {
		proofs = e.state.AppendProofs(proofs[:0], link)
		transits = append(transits, listTransits(proofs))
	}
	estimates, err := e.estimator.EstimateLinks(transits, e.state.GetTime())
	if err != nil {
		return
	}
	g.delays = make(map[[2]measurement.PeerIndex]float32, len(links))
	for index, estimate := range estimates.Links {
		if estimate.Status == delay.StatusMeasured {
			g.delays[getProbe(links[index]).Normalize()] = float32(estimate.Delay.Estimate)
		}
	}
}
