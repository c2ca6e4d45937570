// Package query answers questions about decoded snapshots: a peer's neighbors,
// a pair's state and the difference between two snapshots. It performs no I/O.
// The ID of an alias selects the peer that it is an alias of.
package query

import (
	"errors"
	"fmt"

	"gossipmap/snapshot"
)

// The errors of a query. They are returned wrapped.
var (
	ErrUnknownPeer = errors.New("unknown peer")
	ErrSamePeer    = errors.New("a pair requires two different peers")
)

// State is what a snapshot states about a pair of peers.
type State string

// The states of a pair.
const (
	StateLinked    State = "linked"
	StateAbsent    State = "absent"
	StateUndecided State = "undecided"
	// StateUnlisted occurs only in a comparison: the snapshot does not list one end.
	StateUnlisted State = "unlisted"
)

// Neighborhood is a peer and its links. Whatever the peer's status, Neighbors has only its proved links, and so
// lacks those to hidden and unmeasured peers. A hidden peer has snapshot.StatusInferred, and only InferredNeighbors.
type Neighborhood struct {
	Snapshot uint64           `json:"snapshot"`
	Instant  snapshot.Time    `json:"instant"`
	Quality  snapshot.Quality `json:"quality,omitzero"`
	// EstimatedHiddenRelays and HiddenRelayBounds are those of snapshot.Coverage.
	EstimatedHiddenRelays float64               `json:"estimated_hidden_relays"`
	HiddenRelayBounds     *snapshot.CountBounds `json:"hidden_relay_bounds,omitempty"`
	Peer                  snapshot.Peer         `json:"peer"`
	Neighbors             []Neighbor            `json:"neighbors"`
	Withdrawal            snapshot.Withdrawal   `json:"withdrawal,omitzero"`
	Assumption            string                `json:"assumption,omitempty"`
	// InferredNeighbors holds the other ends of its links in Snapshot.HiddenPeers, which HiddenPeerInference summarizes.
	InferredNeighbors   []Neighbor          `json:"inferred_neighbors,omitempty"`
	HiddenPeerInference *snapshot.Inference `json:"hidden_peer_inference,omitempty"`
}

// Neighbor is the other end of a link.
type Neighbor struct {
	ID     string         `json:"id"`
	Region string         `json:"region"`
	Delay  snapshot.Delay `json:"delay_ms"`
}

// Pair is the state of two peers. Link is nil unless State is StateLinked.
type Pair struct {
	Snapshot uint64         `json:"snapshot"`
	Instant  snapshot.Time  `json:"instant"`
	A        string         `json:"a"`
	B        string         `json:"b"`
	State    State          `json:"state"`
	Link     *snapshot.Link `json:"link,omitempty"`
	// UncertainLink is set for an undecided pair in Snapshot.UncertainLinks.
	UncertainLink *snapshot.Link      `json:"uncertain_link,omitempty"`
	Withdrawal    snapshot.Withdrawal `json:"withdrawal,omitzero"`
	Assumption    string              `json:"assumption,omitempty"`
}

// Graph is a snapshot without evidence and alias entries. Link i joins Peers[A[i]] and Peers[B[i]].
type Graph struct {
	Snapshot   uint64              `json:"snapshot"`
	Peers      []snapshot.Peer     `json:"peers"`
	A          []int32             `json:"a"`
	B          []int32             `json:"b"`
	Delays     []float64           `json:"delay_ms"`
	Withdrawal snapshot.Withdrawal `json:"withdrawal,omitzero"`
	Assumption string              `json:"assumption,omitempty"`
}

// pairKey holds two peer indexes in ascending order.
type pairKey [2]int32

func newPairKey(a, b int32) pairKey { return pairKey{min(a, b), max(a, b)} }

// Index is a snapshot with lookup tables. It is immutable and safe for concurrent use.
type Index struct {
	Snapshot *snapshot.Snapshot
	// Peers is Snapshot.Peers with one spelling of each region, attribute name and attribute value.
	Peers []snapshot.Peer
	// Withdrawal is zero unless WithWithdrawal has set it: the document does not contain it.
	Withdrawal snapshot.Withdrawal

	// peerIndexes maps an alias to the index of the mapped entry.
	peerIndexes   map[string]int32
	linkIndexes   map[pairKey]int32
	incidentLinks [][]int32
	// hiddenIndexes holds indexes of Snapshot.HiddenPeers.
	hiddenIndexes map[string]int
	// undecided holds each listed undecided pair, with its uncertain link or nil.
	undecided map[pairKey]*snapshot.Link
}

// NewIndex indexes s, which must be valid and must not change afterwards.
func NewIndex(s *snapshot.Snapshot) *Index {
	x := &Index{
		Snapshot:      s,
		Peers:         normalizePeers(s.Peers, nil),
		peerIndexes:   make(map[string]int32, len(s.Peers)),
		linkIndexes:   make(map[pairKey]int32, len(s.Links)),
		incidentLinks: make([][]int32, len(s.Peers)),
		undecided:     make(map[pairKey]*snapshot.Link, len(s.UndecidedPairs)),
	}
	for i, peer := range s.Peers {
		x.peerIndexes[peer.ID] = int32(i)
	}
	for _, peer := range s.Peers {
		if index, isAlias := x.peerIndexes[peer.AliasOf]; isAlias {
			x.peerIndexes[peer.ID] = index
		}
	}
	x.indexUnlistedAliases()
	x.hiddenIndexes = make(map[string]int, len(s.HiddenPeers))
	for i, hidden := range s.HiddenPeers {
		x.hiddenIndexes[hidden.ID] = i
	}
	for i, link := range s.Links {
		key := newPairKey(x.peerIndexes[link.A], x.peerIndexes[link.B])
		x.linkIndexes[key] = int32(i)
		for _, peer := range key {
			x.incidentLinks[peer] = append(x.incidentLinks[peer], int32(i))
		}
	}
	for _, pair := range s.UndecidedPairs {
		x.undecided[newPairKey(x.peerIndexes[pair[0]], x.peerIndexes[pair[1]])] = nil
	}
	for i, link := range s.UncertainLinks {
		x.undecided[newPairKey(x.peerIndexes[link.A], x.peerIndexes[link.B])] = &s.UncertainLinks[i]
	}
	return x
}

// indexUnlistedAliases adds the aliases without an entry of their own to x.peerIndexes.
func (x *Index) indexUnlistedAliases() {
	for i := range x.Peers {
		for _, alias := range x.Peers[i].Aliases {
			if _, isListed := x.peerIndexes[alias]; !isListed {
				x.peerIndexes[alias] = int32(i)
			}
		}
	}
}

// WithWithdrawal returns a copy of x whose results state withdrawal.
func (x *Index) WithWithdrawal(withdrawal snapshot.Withdrawal) *Index {
	marked := *x
	marked.Withdrawal = withdrawal
	return &marked
}

func (x *Index) findPeer(id string) (int32, error) {
	index, exists := x.peerIndexes[id]
	if _, isHidden := x.hiddenIndexes[id]; isHidden {
		return 0, fmt.Errorf("%w %q in snapshot %d: it is an inferred hidden peer, which has no proved link", ErrUnknownPeer, id, x.Snapshot.Number)
	}
	if !exists {
		return 0, fmt.Errorf("%w %q in snapshot %d", ErrUnknownPeer, id, x.Snapshot.Number)
	}
	return index, nil
}

// GetNeighborhood returns the peer or the hidden peer with the given ID, and its neighbors.
func (x *Index) GetNeighborhood(id string) (Neighborhood, error) {
	source := x.Snapshot
	result := Neighborhood{
		Snapshot: source.Number, Instant: source.Window.Instant, Quality: source.Quality,
		EstimatedHiddenRelays: source.Coverage.EstimatedHiddenRelays, HiddenRelayBounds: source.Coverage.HiddenRelayBounds,
		Neighbors: []Neighbor{}, Withdrawal: x.Withdrawal, Assumption: source.GetAssumption(), HiddenPeerInference: source.Coverage.HiddenPeerInference,
	}
	index, err := x.findPeer(id)
	if hiddenIndex, isHidden := x.hiddenIndexes[id]; isHidden {
		result.Peer = source.HiddenPeers[hiddenIndex].GetPeer()
	} else if err != nil {
		return Neighborhood{}, err
	} else {
		result.Peer, result.Neighbors = x.Peers[index], x.listNeighbors(index)
	}
	result.InferredNeighbors = x.listInferredNeighbors(result.Peer.ID)
	return result, nil
}

func (x *Index) listNeighbors(index int32) []Neighbor {
	neighbors := make([]Neighbor, 0, len(x.incidentLinks[index]))
	for _, linkIndex := range x.incidentLinks[index] {
		link := &x.Snapshot.Links[linkIndex]
		other := link.A
		if x.peerIndexes[other] == index {
			other = link.B
		}
		neighbors = append(neighbors, x.newNeighbor(other, link.Delay))
	}
	return neighbors
}

// listInferredNeighbors reads every inferred link.
func (x *Index) listInferredNeighbors(id string) (neighbors []Neighbor) {
	for _, hidden := range x.Snapshot.HiddenPeers {
		for _, link := range hidden.Links {
			if hidden.ID == id {
				neighbors = append(neighbors, x.newNeighbor(link.Peer, link.Delay))
			} else if link.Peer == id {
				neighbors = append(neighbors, x.newNeighbor(hidden.ID, link.Delay))
			}
		}
	}
	return neighbors
}

// newNeighbor gives a hidden peer no region.
func (x *Index) newNeighbor(id string, delay snapshot.Delay) Neighbor {
	neighbor := Neighbor{ID: id, Delay: delay}
	if index, isListed := x.peerIndexes[id]; isListed {
		neighbor.Region = x.Peers[index].Region
	}
	return neighbor
}

// GetPair returns the state of the peers with IDs a and b, in either order.
func (x *Index) GetPair(a, b string) (Pair, error) {
	indexA, err := x.findPeer(a)
	if err != nil {
		return Pair{}, err
	}
	indexB, err := x.findPeer(b)
	if err != nil {
		return Pair{}, err
	}
	a, b = x.Peers[indexA].ID, x.Peers[indexB].ID
	if a == b {
		return Pair{}, fmt.Errorf("%w, but both are %q", ErrSamePeer, a)
	}
	match := x.matchPair(indexA, indexB)
	pair := Pair{Snapshot: x.Snapshot.Number, Instant: x.Snapshot.Window.Instant, A: a, B: b, State: match.State, Withdrawal: x.Withdrawal, Assumption: x.Snapshot.GetAssumption()}
	if match.State == StateLinked {
		pair.Link = &x.Snapshot.Links[match.LinkIndex]
	}
	pair.UncertainLink = x.undecided[newPairKey(indexA, indexB)]
	return pair, nil
}

// matchPair calls a pair of equal indexes undecided: the link of two entries that are one peer cannot be probed.
func (x *Index) matchPair(a, b int32) Match {
	if a == unlistedIndex || b == unlistedIndex {
		return Match{State: StateUnlisted}
	}
	key, canBeAbsent := newPairKey(a, b), a != b && !x.isUndecidedByDefault(a) && !x.isUndecidedByDefault(b)
	_, isListedUndecided := x.undecided[key]
	switch linkIndex, isLinked := x.linkIndexes[key]; {
	case isLinked:
		return Match{State: StateLinked, LinkIndex: linkIndex, CanBeAbsent: canBeAbsent}
	case isListedUndecided || !canBeAbsent:
		return Match{
			State: StateUndecided, CanBeAbsent: canBeAbsent,
			HasUnreachableEnd: x.isUnreachable(a) || x.isUnreachable(b), HasUnknownEnd: !x.isMapped(a) || !x.isMapped(b),
		}
	default:
		return Match{State: StateAbsent, CanBeAbsent: true}
	}
}

func (x *Index) isUndecidedByDefault(index int32) bool {
	peer := &x.Peers[index]
	return peer.UndecidedByDefault || peer.Status == snapshot.StatusUnknown
}

// isUnreachable reports whether an entry answered no test of a calibrated sweep. That is how
// a departed peer appears while the directory still lists it.
func (x *Index) isUnreachable(index int32) bool {
	peer := &x.Peers[index]
	return x.Snapshot.Settings.Calibrated && peer.Status == snapshot.StatusUnknown && peer.Rules == snapshot.PeerRules{}
}

// BuildGraph returns the compact form of the snapshot.
func (x *Index) BuildGraph() Graph {
	count := len(x.Snapshot.Links)
	graph := Graph{
		Snapshot: x.Snapshot.Number, Peers: []snapshot.Peer{}, Withdrawal: x.Withdrawal, Assumption: x.Snapshot.GetAssumption(),
		A: make([]int32, count), B: make([]int32, count), Delays: make([]float64, count),
	}
	graphIndexes := make([]int32, len(x.Peers))
	for i, peer := range x.Peers {
		if peer.AliasOf == "" {
			graphIndexes[i], graph.Peers = int32(len(graph.Peers)), append(graph.Peers, peer)
		}
	}
	for i, link := range x.Snapshot.Links {
		graph.A[i], graph.B[i], graph.Delays[i] = graphIndexes[x.peerIndexes[link.A]], graphIndexes[x.peerIndexes[link.B]], link.Delay.Estimate
	}
	return graph
}
