package network

import (
	"math"
	"math/rand/v2"
	"slices"

	"gossipmap/internal/lab/scenario"
)

const (
	// maxModelAttempts bounds rejection sampling from the model. Later attempts
	// draw uniformly, because the pairs that the model prefers are saturated.
	maxModelAttempts = 1000
	maxAttempts      = 100_000
	// anyVertex lets drawLink choose both ends.
	anyVertex = -1
)

// model draws the ends of initial links and of their replacements.
type model struct {
	config    *scenario.Network
	random    *rand.Rand
	maxDegree int
	// localProbability is the share of links within a region or a ring neighborhood.
	localProbability float64
	// cumulativeWeights is nil if vertices are drawn uniformly.
	cumulativeWeights []float64
	regions           []scenario.Region
	// isOutboundOnly marks the vertices that no draw selects. inboundVertices and regionVertices list the others.
	isOutboundOnly  []bool
	inboundVertices []int32
	regionVertices  [scenario.RegionCount][]int32
}

func newModel(config *scenario.Network, regions []scenario.Region, isOutboundOnly []bool, random *rand.Rand) *model {
	m := &model{config: config, random: random, maxDegree: config.Topology.MaxDegree, regions: regions, isOutboundOnly: isOutboundOnly}
	for vertex, region := range regions {
		if !isOutboundOnly[vertex] {
			m.inboundVertices = append(m.inboundVertices, int32(vertex))
			m.regionVertices[region] = append(m.regionVertices[region], int32(vertex))
		}
	}
	switch config.Topology.Model {
	case scenario.ModelRandom:
	case scenario.ModelPowerLaw:
		m.cumulativeWeights = computePowerLawDegrees(config)
	case scenario.ModelRegional:
		m.localProbability = config.Topology.LocalFraction
	case scenario.ModelSmallWorld:
		m.localProbability = 1 - config.Topology.RewireProbability
	case scenario.ModelFile:
		m.maxDegree = config.Peers
		m.cumulativeWeights = make([]float64, config.Peers)
		for _, ends := range config.Topology.Edges {
			m.cumulativeWeights[ends[0]]++
			m.cumulativeWeights[ends[1]]++
		}
	}
	sum := 0.0
	for vertex, weight := range m.cumulativeWeights {
		if !isOutboundOnly[vertex] {
			sum += weight
		}
		m.cumulativeWeights[vertex] = sum
	}
	return m
}

// computePowerLawDegrees returns the expected degrees of a Chung-Lu graph: the
// quantiles of a power law that is truncated at max_degree. Bisection finds the
// minimum degree at which they sum to twice the link count.
func computePowerLawDegrees(config *scenario.Network) []float64 {
	degrees := make([]float64, config.Peers)
	power := 1 - config.Topology.Exponent
	lower, upper := 0.0, float64(min(config.Topology.MaxDegree, config.Peers-1))
	last := math.Pow(upper, power)
	for range 24 {
		minimum := (lower + upper) / 2
		first, sum := math.Pow(minimum, power), 0.0
		for index := range degrees {
			quantile := (float64(index) + 0.5) / float64(len(degrees))
			degrees[index] = math.Pow(first+quantile*(last-first), 1/power)
			sum += degrees[index]
		}
		if sum < 2*float64(config.Links) {
			lower = minimum
		} else {
			upper = minimum
		}
	}
	return degrees
}

func (m *model) drawInitialLink(graph *graph, index int) (vertexPair, bool) {
	if m.config.Topology.Model == scenario.ModelFile {
		ends := m.config.Topology.Edges[index]
		return newVertexPair(ends[0], ends[1]), true
	}
	if m.config.Topology.Model == scenario.ModelSmallWorld {
		// Watts-Strogatz: enumerate the ring lattice, and rewire the far end of some links.
		count := m.config.Peers
		a, b := int32(index%count), int32((index+index/count+1)%count)
		if m.isOutboundOnly[a] || m.isOutboundOnly[b] {
			return m.drawLink(graph, anyVertex)
		}
		if m.drawIsLocal() && graph.canLink(a, b, m.maxDegree) {
			return newVertexPair(a, b), true
		}
		if ends, found := m.findFreePair(graph, a, false); found {
			return ends, true
		}
	}
	return m.drawLink(graph, anyVertex)
}

// drawLink draws a free pair that contains vertex, unless that is anyVertex.
// Each end that it selects is online and accepts inbound links.
func (m *model) drawLink(graph *graph, vertex int32) (vertexPair, bool) {
	return m.findFreePair(graph, vertex, m.drawIsLocal())
}

func (m *model) drawIsLocal() bool { return m.random.Float64() < m.localProbability }

func (m *model) findFreePair(graph *graph, vertex int32, isLocal bool) (vertexPair, bool) {
	if vertex != anyVertex && len(graph.neighbors[vertex]) >= m.maxDegree {
		return vertexPair{}, false
	}
	for attempt := range maxAttempts {
		isUniform := attempt >= maxModelAttempts
		a := vertex
		if a == anyVertex {
			a = m.drawVertex(isUniform)
		}
		var b int32
		if isUniform {
			b = m.drawVertex(true)
		} else {
			b = m.drawNeighbor(a, isLocal)
		}
		isSelectable := (a == vertex || !graph.isOffline[a]) && !graph.isOffline[b] && !m.isOutboundOnly[b]
		if isSelectable && graph.canLink(a, b, m.maxDegree) {
			return newVertexPair(a, b), true
		}
	}
	return vertexPair{}, false
}

func (m *model) drawVertex(isUniform bool) int32 {
	if isUniform || m.cumulativeWeights == nil {
		return m.inboundVertices[m.random.Int32N(int32(len(m.inboundVertices)))]
	}
	vertex, _ := slices.BinarySearch(m.cumulativeWeights, m.random.Float64()*m.cumulativeWeights[m.config.Peers-1])
	return int32(vertex)
}

// drawNeighbor draws the other end of a link. It returns vertex to reject a draw.
func (m *model) drawNeighbor(vertex int32, isLocal bool) int32 {
	isRegional := m.config.Topology.Model == scenario.ModelRegional
	switch {
	case isLocal && isRegional:
		candidates := m.regionVertices[m.regions[vertex]]
		if len(candidates) == 0 {
			return vertex
		}
		return candidates[m.random.IntN(len(candidates))]
	case isLocal:
		count := m.config.Peers
		radius := (m.config.Links + count - 1) / count
		return int32((int(vertex) + count - radius + m.random.IntN(2*radius+1)) % count)
	}
	other := m.drawVertex(false)
	if isRegional && m.regions[other] == m.regions[vertex] && len(m.regionVertices[m.regions[vertex]]) < len(m.inboundVertices) {
		return vertex
	}
	return other
}
