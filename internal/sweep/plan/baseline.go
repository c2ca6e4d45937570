package plan

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
)

// The planners of this file are the published methods, under this system's budget and
// proof rules. They are slower on every network, and exist only to measure the default
// against. journal/planning.md has the comparison.

// singleSinkPlanner gives each layer one sink.
type singleSinkPlanner struct {
	random  *rand.Rand
	backlog backlog
	// singleSource selects one source for each layer. Otherwise every peer whose pair
	// with the sink is undecided is a source.
	singleSource bool
	// nextSink rotates, so that a sink's hit is known before its next layer.
	nextSink int
}

// PlanLayers implements Planner.
func (p *singleSinkPlanner) PlanLayers(request *Request) []measurement.Layer {
	b := newBatch(request, p.random, 0)
	p.backlog.loadPairs(b, nil)
	proofs := b.Proofs
	return b.fillLayers(func() measurement.Layer {
		for len(proofs) > 0 {
			target := proofs[0].Probe
			if proofs = proofs[1:]; b.isUsable(target) && b.sinkRoles[target.Sink] > 0 {
				return measurement.Layer{Sources: []peerIndex{target.Source}, Sinks: []peerIndex{target.Sink}, Targets: []measurement.Probe{target}}
			}
		}
		for range b.peerCount {
			sink := peerIndex(p.nextSink % b.peerCount)
			if p.nextSink++; b.sinkRoles[sink] > 0 && p.backlog.rows[sink].pairCount > 0 {
				layer := measurement.Layer{Sources: p.listSources(b, sink), Sinks: []peerIndex{sink}}
				p.backlog.removeLayer(&layer, nil)
				return layer
			}
		}
		return measurement.Layer{}
	})
}

// listSources returns the sources for sink, whose backlog row is not empty.
func (p *singleSinkPlanner) listSources(b *batch, sink peerIndex) []peerIndex {
	if row := &p.backlog.rows[sink]; p.singleSource {
		position := slices.IndexFunc(row.words, func(word uint64) bool { return word != 0 })
		return []peerIndex{peerIndex(int(row.indexes[position])*64 + bits.TrailingZeros64(row.words[position]))}
	}
	sources := slices.Collect(b.Table.UndecidedAmong(sink, b.usable))
	return slices.DeleteFunc(sources, func(source peerIndex) bool { return slices.Contains(b.presumed[sink], source) })
}

// randomGroupPlanner draws discovery roles without regard to any result. It leaves the
// proofs to the default planner, which can only flatter it.
type randomGroupPlanner struct {
	prover                 adaptivePlanner
	sourceShare, sinkShare float64
}

// PlanLayers implements Planner.
func (p *randomGroupPlanner) PlanLayers(request *Request) []measurement.Layer {
	b := newBatch(request, p.prover.random, p.sinkShare)
	peers := slices.Collect(b.usable.All())
	pairCount := float64(len(peers)) * float64(len(peers)-1) / 2
	// Random layers would never decide the last pairs, so they stop at the recall target.
	const leftoverShare = 0.001
	if !b.Discover || float64(b.Table.CountUndecidedPairs(b.Blocked)) <= leftoverShare*pairCount {
		return p.prover.PlanLayers(request)
	}
	sourceCount, sinkCount := max(1, int(p.sourceShare*float64(len(peers)))), max(1, int(p.sinkShare*float64(len(peers))))
	return b.fillLayers(func() measurement.Layer {
		var layer measurement.Layer
		b.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		for _, peer := range peers {
			if len(layer.Sinks) < sinkCount && b.sinkRoles[peer] > 0 {
				layer.Sinks = append(layer.Sinks, peer)
			} else if len(layer.Sources) < sourceCount {
				layer.Sources = append(layer.Sources, peer)
			}
		}
		return layer
	})
}
