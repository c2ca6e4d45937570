// Package cuttest models a network of transaction pools in virtual time, for tests of cut layers with the
// cores of the leader and the probers. It models the rules on which the method rests, and no client's wire protocol.
package cuttest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/protocol"
)

const (
	// RoundCost is the cost of each round.
	RoundCost = 100
	// A node learns of a round's preparation after blockTime, and up to blockSpreadTime more.
	blockTime, blockSpreadTime = 12 * time.Second, 3 * time.Second
)

// Network implements simulator.PeerModel, protocol.Preparer and protocol.RoundPreparer.
type Network struct {
	// Network provides the time.
	*virtual.Network
	Nodes []*Node
	// Links holds the closed ones too.
	Links []*Link
	// CostLimit is that of a sweep, or 0.
	CostLimit uint64
	// PeakWriteCount is the most messages that a node has got from probers in one flood window, and
	// PeakPendingCount the most that a standard node has offered at once.
	PeakWriteCount, PeakPendingCount int

	random    *rand.Rand
	directory gossip.Directory
	// addresses maps those of the directory to their nodes.
	addresses map[string]*Node
	// No node accepts a message of settledRound or an earlier one. lastRound is the latest that any has got.
	settledRound, lastRound uint32
	stalledUntil            time.Duration
}

// NewNetwork returns a network without nodes.
func NewNetwork(clock *virtual.Network, random *rand.Rand) *Network {
	return &Network{Network: clock, random: random, addresses: map[string]*Node{}}
}

// AddNode adds a hidden node.
func (n *Network) AddNode() *Node {
	node := &Node{ID: fmt.Sprint("n", len(n.Nodes)), network: n}
	node.clearPool()
	n.Nodes = append(n.Nodes, node)
	return node
}

// ListNode adds an entry for node to the directory. Its address is the node's ID.
func (n *Network) ListNode(node *Node, id string) {
	n.addresses[node.ID] = node
	n.directory.Peers = append(slices.Clone(n.directory.Peers), gossip.DirectoryEntry{ID: id, Address: node.ID, Region: "eu"})
}

// GetDirectory implements simulator.PeerModel.
func (n *Network) GetDirectory() gossip.Directory { return n.directory }

// FindLink returns the open link between a and b, or nil.
func (n *Network) FindLink(a, b *Node) *Link {
	index := slices.IndexFunc(a.links, func(link *Link) bool { return slices.Contains(link.Ends[:], b) })
	if index < 0 {
		return nil
	}
	return a.links[index]
}

// OpenLink links a and b, unless they are equal, linked or down. Each offers its pool to the other.
func (n *Network) OpenLink(a, b *Node, delay time.Duration) {
	if a == b || a.isDown || b.isDown || n.FindLink(a, b) != nil {
		return
	}
	link := &Link{Ends: [2]*Node{a, b}, Delay: delay, OpenedAt: n.GetWallTime()}
	n.Links = append(n.Links, link)
	for _, end := range link.Ends {
		end.links = append(end.links, link)
		for _, message := range end.relayed {
			link.sendMessage(end, message)
		}
	}
}

// StallLinks makes all links hold back new messages for duration.
func (n *Network) StallLinks(duration time.Duration) { n.stalledUntil = n.GetTime() + duration }

// PrepareSweep implements protocol.Preparer.
func (n *Network) PrepareSweep(context.Context) (protocol.Preparation, error) {
	return protocol.Preparation{CostUnit: "gas"}, nil
}

// PrepareRound implements protocol.RoundPreparer.
func (n *Network) PrepareRound(ctx context.Context, previous protocol.Preparation, _ int) (protocol.Preparation, error) {
	if previous.InitialCost += RoundCost; n.CostLimit > 0 && previous.InitialCost > n.CostLimit {
		return protocol.Preparation{}, protocol.ErrCostLimit
	}
	return previous, n.FinishSweep(ctx)
}

// FinishSweep implements protocol.Preparer.
func (n *Network) FinishSweep(context.Context) error {
	n.settledRound = n.lastRound
	for _, node := range n.Nodes {
		node.clearPool()
		node.acceptsAt = n.GetTime() + blockTime + time.Duration(n.random.Int64N(int64(blockSpreadTime)))
	}
	return nil
}
