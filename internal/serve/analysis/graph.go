package analysis

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"gossipmap/snapshot"
)

// edge is a link between the peers with indexes a and b.
type edge struct {
	a, b  int32
	delay snapshot.Delay
}

// delayKind selects one value of a snapshot.Delay.
type delayKind int

const (
	delayEstimate delayKind = iota
	delayLower
	delayUpper
	delayKindCount
)

// graph is an immutable undirected graph in compressed sparse row form.
type graph struct {
	// peers is sorted by ID.
	peers []snapshot.Peer
	edges []edge
	// The neighbors of peer p, and the delays to them, are at offsets[p]:offsets[p+1], by ascending estimated delay.
	offsets   []int32
	neighbors []int32
	delays    [delayKindCount][]float64
	maxDelays [delayKindCount]float64
	// defaultPeers are undecided by default, and undecidedPairs are the other undecided pairs. Only buildGraph sets them.
	// Their indexes from len(peers) on are those of the unlinkedPartialCount partial peers without a link, which are not analyzed.
	unlinkedPartialCount int
	defaultPeers         []int32
	undecidedPairs       [][2]int32
}

// buildGraph returns the graph of source over those of listedPeers that are measured or have a link.
func buildGraph(listedPeers []snapshot.Peer, source *snapshot.Snapshot) (*graph, error) {
	sorted := slices.SortedFunc(slices.Values(listedPeers), func(a, b snapshot.Peer) int { return cmp.Compare(a.ID, b.ID) })
	indexes, isExcluded := make(map[string]int32, len(sorted)), make([]bool, len(sorted))
	for index := range sorted {
		indexes[sorted[index].ID], isExcluded[index] = int32(index), sorted[index].Status != snapshot.StatusMeasured
	}
	edges := make([]edge, len(source.Links))
	for index, link := range source.Links {
		a, hasA := indexes[link.A]
		b, hasB := indexes[link.B]
		if !hasA || !hasB || a == b {
			return nil, fmt.Errorf("links[%d] joins %q and %q: expected two different peers of the snapshot", index, link.A, link.B)
		}
		edges[index], isExcluded[a], isExcluded[b] = edge{min(a, b), max(a, b), link.Delay}, false, false
	}
	slices.SortFunc(edges, func(x, y edge) int { return cmp.Compare(packPair(x.a, x.b), packPair(y.a, y.b)) })
	g := (&graph{peers: sorted, edges: edges}).removePeers(isExcluded)
	mappedPeers := slices.Clip(g.peers)
	for index, peer := range sorted {
		if isExcluded[index] && peer.Status == snapshot.StatusPartial {
			mappedPeers = append(mappedPeers, peer)
		}
	}
	g.unlinkedPartialCount = len(mappedPeers) - len(g.peers)
	clear(indexes)
	for index := range mappedPeers {
		if indexes[mappedPeers[index].ID] = int32(index); mappedPeers[index].UndecidedByDefault {
			g.defaultPeers = append(g.defaultPeers, int32(index))
		}
	}
	for _, pair := range source.UndecidedPairs {
		a, hasA := indexes[pair[0]]
		if b, hasB := indexes[pair[1]]; hasA && hasB {
			g.undecidedPairs = append(g.undecidedPairs, [2]int32{a, b})
		}
	}
	return g, nil
}

// packPair returns a key that is the same for both orders of a and b.
func packPair(a, b int32) uint64 { return uint64(min(a, b))<<32 | uint64(max(a, b)) }

func newGraph(peers []snapshot.Peer, edges []edge) *graph {
	g := &graph{
		peers: peers, edges: edges, offsets: make([]int32, len(peers)+1),
		neighbors: make([]int32, 2*len(edges)),
	}
	for kind := range g.delays {
		g.delays[kind] = make([]float64, 2*len(edges))
	}
	for _, link := range edges {
		g.offsets[link.a+1]++
		g.offsets[link.b+1]++
	}
	for peer := range peers {
		g.offsets[peer+1] += g.offsets[peer]
	}
	next := slices.Clone(g.offsets)
	addArc := func(from, to int32, delay snapshot.Delay) {
		arc := next[from]
		g.neighbors[arc] = to
		for kind, value := range [...]float64{delayEstimate: delay.Estimate, delayLower: delay.Lower, delayUpper: delay.Upper} {
			g.delays[kind][arc], g.maxDelays[kind] = value, max(g.maxDelays[kind], value)
		}
		next[from]++
	}
	byDelay := slices.Clone(edges)
	slices.SortFunc(byDelay, func(x, y edge) int { return cmp.Compare(x.delay.Estimate, y.delay.Estimate) })
	for _, link := range byDelay {
		addArc(link.a, link.b, link.delay)
		addArc(link.b, link.a, link.delay)
	}
	return g
}

// removePeers returns the subgraph of the other peers, which keep their order.
func (g *graph) removePeers(isRemoved []bool) *graph {
	peers, indexes := make([]snapshot.Peer, 0, len(g.peers)), make([]int32, len(g.peers))
	for index, peer := range g.peers {
		if !isRemoved[index] {
			indexes[index], peers = int32(len(peers)), append(peers, peer)
		}
	}
	edges := make([]edge, 0, len(g.edges))
	for _, link := range g.edges {
		if !isRemoved[link.a] && !isRemoved[link.b] {
			edges = append(edges, edge{indexes[link.a], indexes[link.b], link.delay})
		}
	}
	return newGraph(peers, edges)
}

func (g *graph) getPeerCount() int32 { return int32(len(g.peers)) }

func (g *graph) getNeighbors(peer int32) []int32 {
	return g.neighbors[g.offsets[peer]:g.offsets[peer+1]]
}

func (g *graph) getDelays(peer int32, kind delayKind) []float64 {
	return g.delays[kind][g.offsets[peer]:g.offsets[peer+1]]
}

func (g *graph) getDegree(peer int32) int { return int(g.offsets[peer+1] - g.offsets[peer]) }

// shufflePeers returns the peers in the order of the SHA-256 of "SEED:TRIAL:ID".
// Adding or removing a peer does not change the relative order of the others.
func (g *graph) shufflePeers(seed uint64, trial int) []int32 {
	const indexMask = 1<<24 - 1 // Each key ends with its peer's index, so that sorting compares only integers.
	order, keys := make([]int32, len(g.peers)), make([]uint64, len(g.peers))
	text := fmt.Appendf(nil, "%d:%d:", seed, trial)
	prefixLength := len(text)
	for index := range g.peers {
		text = append(text[:prefixLength], g.peers[index].ID...)
		digest := sha256.Sum256(text)
		keys[index] = binary.BigEndian.Uint64(digest[:])&^indexMask | uint64(index)
	}
	slices.Sort(keys)
	for rank, key := range keys {
		order[rank] = int32(key & indexMask)
	}
	return order
}
