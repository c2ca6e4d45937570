package plan

import (
	"math/rand/v2"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// pipelineDepth is the number of plans in flight while the next is planned.
const pipelineDepth = 3

// model runs plans on a static network without delays, with the simplest inference:
// a holder that is absent with all earlier ones is a candidate, and an only holder is proved.
type model struct {
	truth   *pairs.Table
	request Request
	proved  map[measurement.Probe]bool
	random  *rand.Rand
	// hits holds the hits of each layer of each plan in flight, in order of arrival.
	hits [][][]measurement.Probe
}

func newModel(truth *pairs.Table, shape measurement.Shape, seed uint64) *model {
	return &model{
		truth:   truth,
		request: Request{Table: pairs.NewTable(truth.GetPeerCount()), Constraints: measurement.Constraints{Shape: shape}, Discover: true},
		proved:  make(map[measurement.Probe]bool),
		random:  rand.New(rand.NewPCG(seed, 1)),
	}
}

// generateNetwork draws linkCount links at random, and links each of hubCount peers
// to about a fifth of all peers.
func generateNetwork(peerCount, linkCount, hubCount int, seed uint64) *pairs.Table {
	truth, random := pairs.NewTable(peerCount), rand.New(rand.NewPCG(seed, 2))
	for range linkCount {
		truth.SetState(peerIndex(random.IntN(peerCount)), peerIndex(random.IntN(peerCount)), pairs.Candidate)
	}
	for index := range hubCount * (peerCount / 5) {
		truth.SetState(peerIndex(index%hubCount), peerIndex(random.IntN(peerCount)), pairs.Candidate)
	}
	return truth
}

func normalizeProbe(probe measurement.Probe) measurement.Probe {
	return measurement.Probe{Source: min(probe.Source, probe.Sink), Sink: max(probe.Source, probe.Sink)}
}

func listLinks(table *pairs.Table) []measurement.Probe {
	var links []measurement.Probe
	for a := range peerIndex(table.GetPeerCount()) {
		for _, b := range table.GetNeighbors(a) {
			if a < b {
				links = append(links, measurement.Probe{Source: a, Sink: b})
			}
		}
	}
	return links
}

// runBatch starts layers and applies the oldest plan if the pipeline is full or idle.
// It returns false once nothing is planned or in flight.
func (m *model) runBatch(layers []measurement.Layer) bool {
	if len(layers) > 0 {
		var hits [][]measurement.Probe
		for _, layer := range layers {
			hits = append(hits, m.spreadMarkers(&layer))
		}
		m.request.InFlight, m.hits = append(m.request.InFlight, measurement.Plan{Layers: layers}), append(m.hits, hits)
	}
	if len(m.hits) == 0 {
		return false
	}
	if len(layers) == 0 || len(m.hits) > pipelineDepth {
		for index, layer := range m.request.InFlight[0].Layers {
			m.applyLayer(&layer, m.hits[0][index])
		}
		m.request.InFlight, m.hits = m.request.InFlight[1:], m.hits[1:]
	}
	m.request.EarlyHits = nil
	for _, hits := range m.hits[:max(0, len(m.hits)-1)] {
		m.request.EarlyHits = append(m.request.EarlyHits, slices.Concat(hits...))
	}
	m.requestProofs()
	return true
}

func (m *model) spreadMarkers(layer *measurement.Layer) []measurement.Probe {
	peerCount := m.truth.GetPeerCount()
	decoys, levels := pairs.NewSet(peerCount, layer.Sinks...), layer.GetLevels(peerCount)
	var relays []measurement.Probe
	for _, index := range m.random.Perm(len(layer.Sources)) {
		relays = append(relays, measurement.Probe{Source: layer.Sources[index], Sink: layer.Sources[index]})
	}
	for index := 0; index < len(relays); index++ {
		source := relays[index].Source
		for _, neighbor := range m.truth.GetNeighbors(relays[index].Sink) {
			if decoys.Contains(neighbor) && levels[source] >= levels[neighbor] {
				decoys.Remove(neighbor)
				relays = append(relays, measurement.Probe{Source: source, Sink: neighbor})
			}
		}
	}
	return relays[len(layer.Sources):]
}

func (m *model) applyLayer(layer *measurement.Layer, hits []measurement.Probe) {
	peerCount := m.truth.GetPeerCount()
	decoys, holders := pairs.NewSet(peerCount, layer.Sinks...), make([][]peerIndex, peerCount)
	for _, hit := range hits {
		decoys.Remove(hit.Sink)
		canRelay := func(holder peerIndex) bool { return m.request.Table.GetState(holder, hit.Sink) != pairs.Absent }
		if !slices.ContainsFunc(holders[hit.Source], canRelay) {
			m.request.Table.SetState(hit.Source, hit.Sink, pairs.Candidate)
		}
		holders[hit.Source] = append(holders[hit.Source], hit.Sink)
	}
	for _, hit := range hits {
		if len(holders[hit.Source]) == 1 {
			m.proved[normalizeProbe(hit)] = true
		}
	}
	m.request.Table.MarkAbsent(pairs.NewCoverage(decoys, pairs.NewSet(peerCount, layer.Sources...), layer.GetLevels(peerCount)))
}

func (m *model) requestProofs() {
	isInFlight := make(map[measurement.Probe]bool)
	for _, plan := range m.request.InFlight {
		for _, layer := range plan.Layers {
			for _, target := range layer.Targets {
				isInFlight[normalizeProbe(target)] = true
			}
		}
	}
	m.request.Proofs = nil
	for _, link := range listLinks(m.request.Table) {
		if !m.proved[link] && !isInFlight[link] {
			m.request.Proofs = append(m.request.Proofs, Proof{Probe: link, Strict: true})
		}
	}
}
