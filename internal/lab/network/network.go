// Package network generates the hidden network of a scenario: peers, links,
// delays and churn. Everything is a deterministic function of the scenario.
package network

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
)

// Never is the time of an event that is not scheduled.
const Never = time.Duration(math.MaxInt64)

// Peer is one peer. Times are offsets from the start of the network.
type Peer struct {
	// Index is the position in Network.Peers. Neither it nor ID depends on the
	// peer's position in the topology.
	Index int32
	ID    string
	// Alias is a second ID in the directory, or "".
	Alias  string
	Region scenario.Region
	// Kind is the kind with which the peer joined.
	Kind  truth.Kind
	Rules scenario.PeerRules
	// Joined is 0 for an initial peer. Left and Delisted are Never until such an event is drawn.
	Joined, Left, Delisted time.Duration
}

// Link is one lifetime of a link.
type Link struct {
	// Index is the position in Network.Links.
	Index int32
	// A and B are peer indexes.
	A, B  int32
	Delay time.Duration
	// IsSlow is true if Delay includes the slow-link term.
	IsSlow bool
	// Up is 0 for an initial link. Down is Never until a closure is drawn.
	Up, Down time.Duration
}

// Network is the history of a network up to the last event that was drawn.
// Peers and Links only grow, so an index is never reused.
type Network struct {
	Peers       []Peer
	Links       []Link
	DeadEntries []DeadEntry
	// Outages is ordered by Start.
	Outages []Outage

	config scenario.Network
	random *rand.Rand
	// idRandom is separate from random, so that IDs reveal nothing about other draws.
	idRandom    *rand.Rand
	model       *model
	graph       *graph
	nextEventAt time.Duration
	// Delisting has its own random stream, so that its rate does not alter other churn.
	delistingRandom *rand.Rand
	nextDelistingAt time.Duration
	// So have outages. activeOutages is ordered by End.
	outageRandom  *rand.Rand
	nextOutageAt  time.Duration
	activeOutages []Outage
	// occupants maps a vertex of the model to the index of its current peer. The
	// replacement of a departed peer takes over its vertex, region, kind and rules.
	occupants []int32
	// closingLinks holds the links whose Down is set. Unlike Links, it fits in the processor cache.
	closingLinks bitset.BitSet
}

// New generates the initial network of a valid scenario.
func New(config *scenario.Scenario) (*Network, error) {
	n := &Network{
		config:          config.Network,
		random:          newRandom(config.Seed, "topology"),
		idRandom:        newRandom(config.Seed, "peer ids"),
		delistingRandom: newRandom(config.Seed, "delisting"),
		outageRandom:    newRandom(config.Seed, "outages"),
		graph:           newGraph(config.Network.Peers, config.Network.Links),
		Links:           make([]Link, 0, config.Network.Links),
	}
	if !n.createLinks(n.createPeers()) {
		return nil, fmt.Errorf("network.links is %d, but the %s model found no free pair after %d links; lower it or raise max_degree (%d)",
			n.config.Links, n.config.Topology.Model, len(n.Links), n.config.Topology.MaxDegree)
	}
	n.assignClasses(newRandom(config.Seed, "classes"))
	n.drawDirectory(newRandom(config.Seed, "directory"))
	n.scheduleEvent()
	n.scheduleDelisting()
	n.scheduleOutage()
	return n, nil
}

// createLinks draws the links of the outbound-only vertices, and then the others. It returns false if no pair is free.
func (n *Network) createLinks(regions []scenario.Region) bool {
	isOutboundOnly := make([]bool, len(n.occupants))
	for vertex, index := range n.occupants {
		isOutboundOnly[vertex] = n.config.UnreachableOutboundLinks > 0 && n.Peers[index].Kind == truth.KindUnreachable
	}
	n.model = newModel(&n.config, regions, isOutboundOnly, n.random)
	var initial Event
	for range n.config.UnreachableOutboundLinks {
		for vertex := range int32(len(n.occupants)) {
			if isOutboundOnly[vertex] && !n.addEdgeOf(vertex, &initial) {
				return false
			}
		}
	}
	for index := range n.config.Links - len(n.Links) {
		ends, found := n.model.drawInitialLink(n.graph, index)
		if !found {
			return false
		}
		initial.Opened = initial.Opened[:0]
		n.addEdge(ends, &initial)
	}
	return true
}

func newRandom(seed uint64, purpose string) *rand.Rand {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	copy(key[8:], purpose)
	return rand.New(rand.NewChaCha8(key))
}

// createPeers assigns regions, kinds and vertices by independent permutations,
// and returns the region of each vertex.
func (n *Network) createPeers() []scenario.Region {
	count := n.config.Peers
	regions := n.config.AssignRegions(count)
	n.random.Shuffle(count, func(a, b int) { regions[a], regions[b] = regions[b], regions[a] })
	unreachableCount := n.config.CountUnreachablePeers()
	silentCount := int(math.Round(n.config.SilentFraction * float64(count)))
	kindRanks := n.random.Perm(count)
	n.occupants = make([]int32, count)
	for index, vertex := range n.random.Perm(count) {
		kind := truth.KindNormal
		if rank := kindRanks[index]; rank < unreachableCount {
			kind = truth.KindUnreachable
		} else if rank < unreachableCount+silentCount {
			kind = truth.KindSilent
		}
		n.addPeer(int32(vertex), Peer{Region: regions[vertex], Kind: kind, Rules: n.config.GetClassRules(scenario.PeerClass{})}, 0)
	}
	return regions
}

func (n *Network) drawID() string {
	return fmt.Sprintf("n%016x", n.idRandom.Uint64()) // the letter keeps spreadsheets from reading a number
}

// addPeer adds a peer that differs from template in its IDs and its lifetime.
func (n *Network) addPeer(vertex int32, template Peer, at time.Duration) Peer {
	peer := template
	peer.Index, peer.ID, peer.Joined, peer.Left, peer.Delisted = int32(len(n.Peers)), n.drawID(), at, Never, Never
	if template.Alias != "" {
		peer.Alias = n.drawID()
	}
	n.Peers = append(n.Peers, peer)
	n.occupants[vertex] = peer.Index
	return peer
}

// RecordDisconnect notes in the history that a peer closed a link for flooding.
// It does not alter the churn stream, which can still name the link as closed.
func (n *Network) RecordDisconnect(linkIndex int32, at time.Duration) {
	n.Links[linkIndex].Down = min(n.Links[linkIndex].Down, at)
	n.closingLinks.Set(uint(linkIndex))
}

// BuildTruth returns the history up to the offset until, for a network that
// started at start. Its rows have the indexes of Peers and Links.
func (n *Network) BuildTruth(start time.Time, until time.Duration) *truth.Truth {
	convertTime := func(offset time.Duration) time.Time {
		if offset > until {
			return time.Time{}
		}
		return start.Add(offset)
	}
	history := &truth.Truth{Links: make([]truth.Link, 0, len(n.Links))}
	for _, peer := range n.Peers {
		if peer.Joined > until {
			break
		}
		row := truth.Peer{
			ID: peer.ID, Region: peer.Region.String(), Kind: peer.Kind, Aliases: append([]string(nil), peer.ListIDs()[1:]...),
			Left: convertTime(peer.Left), Delisted: convertTime(peer.Delisted),
			Rules: truth.Rules{
				FloodLimit: peer.Rules.FloodLimit, ReplaceBumpPercent: peer.Rules.ReplaceBumpPercent,
				ChannelExpirySeconds: peer.Rules.ChannelExpiry.Seconds(), IgnoreDurationSeconds: peer.Rules.IgnoreDuration.Seconds(),
				PoolSize: peer.Rules.PoolSize,
			},
		}
		if peer.Delisted <= until {
			row.Kind = truth.KindUnreachable
		}
		if peer.Joined > 0 {
			row.Joined = convertTime(peer.Joined)
		}
		history.Peers = append(history.Peers, row)
	}
	for _, outage := range n.Outages {
		if outage.Start > until {
			break
		}
		row := &history.Peers[outage.PeerIndex]
		row.Outages = append(row.Outages, truth.Outage{Start: convertTime(outage.Start), End: convertTime(outage.End)})
	}
	for _, link := range n.Links {
		if link.Up > until {
			break
		}
		history.Links = append(history.Links, truth.Link{
			A: n.Peers[link.A].ID, B: n.Peers[link.B].ID,
			DelayMs: float64(link.Delay) / float64(time.Millisecond), IsSlow: link.IsSlow,
			Up: convertTime(link.Up), Down: convertTime(link.Down),
		})
	}
	return history
}

// IsLinkDown reports whether a closure of the link has been drawn for the time at or earlier.
func (n *Network) IsLinkDown(linkIndex int32, at time.Duration) bool {
	return n.closingLinks.Test(uint(linkIndex)) && n.Links[linkIndex].Down <= at
}
