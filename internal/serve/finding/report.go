package finding

import "gossipmap/snapshot"

// FormatVersion is the version of the report's JSON form.
const FormatVersion = 1

// Report holds the metrics of a snapshot and of random graphs.
type Report struct {
	FormatVersion int `json:"format_version"`
	Basis
	Options Options `json:"options"`
	// Map describes the snapshot, and Random the first graph of Ensemble.
	Map      Metrics  `json:"map"`
	Random   Metrics  `json:"random"`
	Ensemble Ensemble `json:"ensemble"`
	// Centrality lists every analyzed peer, by descending betweenness.
	Centrality []CentralPeer `json:"centrality"`
}

// Ensemble describes Options.RandomGraphCount random graphs in which each peer has the same degree as in the map.
type Ensemble struct {
	Metrics map[string]Comparison `json:"metrics"`
	// LargestComponent holds the mean of each RemovalCurve, by its JSON name in Removal.
	LargestComponent map[string][]float64 `json:"largest_component"`
}

// Comparison relates the map's value of a metric to the interval from Lower to Upper, which holds that of 95% of the random graphs.
type Comparison struct {
	Map      float64  `json:"map"`
	Mean     float64  `json:"mean"`
	Lower    float64  `json:"lower"`
	Upper    float64  `json:"upper"`
	Relation Relation `json:"relation"`
}

// Relation is the position of the map's value relative to the interval of a Comparison.
type Relation string

// The relations.
const (
	RelationBelow  Relation = "below"
	RelationWithin Relation = "within"
	RelationAbove  Relation = "above"
)

// Metrics describes one graph.
type Metrics struct {
	Degrees    Degrees    `json:"degrees"`
	Components Components `json:"components"`
	// Bridges are the links, and ArticulationPoints the peers, whose removal splits
	// a component of the measured peers. Both are sorted by peer ID.
	Bridges            [][2]string `json:"bridges"`
	ArticulationPoints []string    `json:"articulation_points"`
	Cores              Cores       `json:"cores"`
	Clustering         Clustering  `json:"clustering"`
	// Assortativity is the correlation between the degrees at the ends of a link.
	// It is nil if those degrees are all equal.
	Assortativity *float64    `json:"assortativity"`
	Betweenness   Betweenness `json:"betweenness"`
	Distances     Distances   `json:"distances"`
	Communities   Communities `json:"communities"`
	Broadcast     []Broadcast `json:"broadcast"`
	Removal       Removal     `json:"removal"`
}

// Bin is the number of peers that have Value. Histograms omit empty bins.
type Bin struct {
	Value     int `json:"value"`
	PeerCount int `json:"peer_count"`
}

// Degrees is the degree distribution.
type Degrees struct {
	Min       int     `json:"min"`
	Median    int     `json:"median"`
	Max       int     `json:"max"`
	Mean      float64 `json:"mean"`
	Histogram []Bin   `json:"histogram"`
}

// Components describes the connected components.
type Components struct {
	Count             int `json:"count"`
	LargestSize       int `json:"largest_size"`
	IsolatedPeerCount int `json:"isolated_peer_count"`
}

// Cores describes the k-core decomposition.
type Cores struct {
	// MaxCoreNumber is the largest k with a nonempty k-core, and MaxCoreSize the size of that core.
	MaxCoreNumber int   `json:"max_core_number"`
	MaxCoreSize   int   `json:"max_core_size"`
	Histogram     []Bin `json:"histogram"`
}

// Clustering describes the triangles.
type Clustering struct {
	TriangleCount int64 `json:"triangle_count"`
	// Average is the mean local coefficient. A peer with a degree below 2 counts as 0.
	Average float64 `json:"average"`
	// Transitivity is the share of two-link paths whose ends are linked.
	Transitivity float64 `json:"transitivity"`
}

// Betweenness is the share of shortest paths, by hop count, that pass through a peer.
type Betweenness struct {
	// Exact is false if the values are estimates from a sample of SourceCount peers.
	Exact       bool    `json:"exact"`
	SourceCount int     `json:"source_count"`
	Mean        float64 `json:"mean"`
	Max         float64 `json:"max"`
	// Top lists the most central peers in descending order.
	Top []CentralPeer `json:"top"`
}

// Distances describes the hop counts within the largest component.
type Distances struct {
	// Exact is false if the sources are sampled, as for Betweenness. Diameter and Radius can then be too low.
	Exact        bool    `json:"exact"`
	Diameter     int     `json:"diameter"`
	Radius       int     `json:"radius"`
	MeanHopCount float64 `json:"mean_hop_count"`
}

// Communities describes the partition that the Louvain method finds.
type Communities struct {
	Modularity  float64 `json:"modularity"`
	Count       int     `json:"count"`
	LargestSize int     `json:"largest_size"`
}

// CentralPeer holds the centralities of one peer.
type CentralPeer struct {
	ID          string  `json:"id"`
	Region      string  `json:"region"`
	Degree      int     `json:"degree"`
	Betweenness float64 `json:"betweenness"`
	// Closeness is the inverse of the mean hop count to the peers of its component, times their share of all other peers.
	Closeness float64 `json:"closeness"`
	// Eccentricity is the highest hop count to a peer of its component.
	Eccentricity int `json:"eccentricity"`
	CoreNumber   int `json:"core_number"`
}

// Broadcast is the time that a flooded message needs to reach ReachedPercent of
// the largest component, over the sampled sources in that component. The lower and upper
// values result if every link has the lower, or the upper, bound of its delay.
type Broadcast struct {
	ReachedPercent        int     `json:"reached_percent"`
	MeanMilliseconds      float64 `json:"mean_ms"`
	MeanLowerMilliseconds float64 `json:"mean_lower_ms"`
	MeanUpperMilliseconds float64 `json:"mean_upper_ms"`
	MaxMilliseconds       float64 `json:"max_ms"`
	MaxLowerMilliseconds  float64 `json:"max_lower_ms"`
	MaxUpperMilliseconds  float64 `json:"max_upper_ms"`
	// ComponentSize is the number of peers in the largest component, and PeerCount that in the graph.
	ComponentSize int `json:"component_size"`
	PeerCount     int `json:"peer_count"`
	// AllPeers is the mean time to reach ReachedPercent of PeerCount. It is nil if the largest
	// component has fewer peers: the map then gives no bound on that time.
	AllPeers *snapshot.Delay `json:"all_peers_mean_ms"`
}

// Removal describes the largest component after peers are removed.
type Removal struct {
	Random RemovalCurve `json:"random"`
	// ByDegree removes peers in descending order of their initial degree.
	ByDegree RemovalCurve `json:"by_degree"`
	// ByRegion removes one region after another, in descending order of size.
	ByRegion RemovalCurve `json:"by_region"`
	// Regions holds the result of removing each region alone.
	Regions []RegionRemoval `json:"regions"`
}

// RemovalCurve is the result of one removal order.
type RemovalCurve struct {
	// LargestComponent[p] is the size of the largest component after p percent of
	// the peers are removed, as a share of the initial peer count.
	LargestComponent []float64 `json:"largest_component"`
	// Robustness is the mean of the curve. A complete graph has the maximum, 0.5.
	Robustness float64 `json:"robustness"`
}

// RegionRemoval is the result of removing the PeerCount peers of one region.
type RegionRemoval struct {
	Region      string `json:"region"`
	PeerCount   int    `json:"peer_count"`
	LargestSize int    `json:"largest_size"`
	Disconnection
}

// ListScalars returns the metrics that are one number, except the highest betweenness, which a sample overstates.
func (m *Metrics) ListScalars() map[string]float64 {
	scalars := map[string]float64{
		"mean_degree":              m.Degrees.Mean,
		"max_degree":               float64(m.Degrees.Max),
		"component_count":          float64(m.Components.Count),
		"largest_component_size":   float64(m.Components.LargestSize),
		"isolated_peer_count":      float64(m.Components.IsolatedPeerCount),
		"bridge_count":             float64(len(m.Bridges)),
		"articulation_point_count": float64(len(m.ArticulationPoints)),
		"max_core_number":          float64(m.Cores.MaxCoreNumber),
		"average_clustering":       m.Clustering.Average,
		"transitivity":             m.Clustering.Transitivity,
		"mean_betweenness":         m.Betweenness.Mean,
		"robustness_random":        m.Removal.Random.Robustness,
		"robustness_by_degree":     m.Removal.ByDegree.Robustness,
		"robustness_by_region":     m.Removal.ByRegion.Robustness,
	}
	if m.Assortativity != nil {
		scalars["assortativity"] = *m.Assortativity
	}
	return scalars
}
