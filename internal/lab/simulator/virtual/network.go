// Package virtual runs the peers of a scenario in virtual time, on one goroutine
// and without I/O. It offers what the emulator offers over sockets: a directory
// and prober connections. A run is a deterministic function of the scenario and
// of the caller's actions.
package virtual

import (
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/eventqueue"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/platform/hugepage"
)

// heapSizePerPeer is typical of a simulated sweep, in bytes, with the mapper and garbage.
const heapSizePerPeer = 160 << 10

// Network is a running network.
type Network struct {
	// CheckFrame, if set, gets each frame of marked messages that a prober sends to a peer. After
	// an error, the peer discards the frame and, unless it is ErrFrameIgnored, closes the connection with it.
	CheckFrame func(peerID string, messages []gossip.Message) error

	now, churnDrawnUntil time.Duration
	config               scenario.Network
	history              *network.Network
	random               *rand.Rand
	meter                *peer.Meter
	// digests and nodes have the indexes of history.Peers.
	digests   []peer.Digest
	nodes     []*node
	endpoints map[string]endpoint
	// directory caches the entries of directoryTime. It is replaced on every change.
	directory                    gossip.Directory
	directoryTime                time.Duration
	hostMachines, proberMachines []machine
	// deliversAllFrames disables the omission of redundant frames, for tests.
	deliversAllFrames bool
	// prefetchSum keeps the compiler from removing prefetching reads.
	prefetchSum   int
	spareRequests []*request
	queue         eventqueue.Queue[event]
}

// node is a peer with its connections.
type node struct {
	pool        peer.Peer
	index       int32
	links       []outboundLink
	connections []*Connection
	gate        peer.Gate
	injections  peer.Injections
	receiver    peer.Receiver
	// acceptedCount is the number of prober connections that the peer has ever accepted.
	acceptedCount int
	isOffline     bool
}

// New starts the network of a valid scenario at virtual time 0.
func New(config *scenario.Scenario) (*Network, error) {
	hugepage.AdviseHeap(config.Network.Peers * heapSizePerPeer)
	history, err := network.New(config)
	if err != nil {
		return nil, err
	}
	n := &Network{
		config: config.Network, history: history, random: rand.New(rand.NewPCG(config.Seed, 1)),
		meter: peer.NewMeter(config.Network.FloodLimit), endpoints: map[string]endpoint{},
	}
	n.queue.Prefetch = n.prefetchEvent
	n.meter.MapperLimit = config.GetMapperRules().FloodLimit
	for _, initial := range history.Peers {
		n.addNode(initial)
	}
	for _, link := range history.Links {
		n.openLink(link)
	}
	for _, dead := range history.DeadEntries {
		n.endpoints[dead.ID] = endpoint{region: dead.Region, failure: dead.Failure}
	}
	return n, nil
}

// convertToWall returns the time by which truths and snapshots name a virtual time.
func convertToWall(at time.Duration) time.Time {
	return time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC).Add(at)
}

// GetWallTime returns the current virtual time as a wall-clock time.
func (n *Network) GetWallTime() time.Time { return convertToWall(n.now) }

// GetDirectory returns the listed peers. The caller must not modify them.
func (n *Network) GetDirectory() gossip.Directory {
	if n.directory.Peers == nil {
		n.directory = n.history.BuildDirectory(n.directoryTime, func(_ int32, id string) string { return formatAddress(id) })
	}
	return n.directory
}

func formatAddress(id string) string { return id + ".invalid:1" }

// BeginSweep renews the exempt seconds that truth.Counters describes.
func (n *Network) BeginSweep() { n.meter.SweepNumber++ }

// GetCounters returns the flood counters since the start.
func (n *Network) GetCounters() truth.Counters { return n.meter.Counters }

// BuildTruth returns the history of the network up to now.
func (n *Network) BuildTruth() *truth.Truth { return n.history.BuildTruth(convertToWall(0), n.now) }

// scheduleChurn makes the history complete up to until.
func (n *Network) scheduleChurn(until time.Duration) {
	if until < n.churnDrawnUntil {
		return
	}
	n.churnDrawnUntil = until + time.Second
	for _, event := range n.history.DrawEvents(n.churnDrawnUntil) {
		n.scheduleAt(event.At, func() { n.applyChurn(event) })
	}
}

func (n *Network) applyChurn(event network.Event) {
	for _, link := range event.Closed {
		n.removeLink(link)
	}
	if event.Left != nil {
		departed := n.nodes[event.Left.Index]
		n.disconnectProbers(departed)
		*departed = node{index: departed.index}
		n.addNode(*event.Joined)
	}
	if event.Delisted != nil {
		n.disconnectProbers(n.nodes[event.Delisted.Index])
	}
	for _, link := range event.Opened {
		n.openLink(link)
	}
	if event.Offline != nil {
		n.nodes[event.Offline.Index].isOffline = true
		n.nodes[event.Offline.Index].closeConnections()
	}
	if event.Online != nil {
		n.nodes[event.Online.Index].isOffline = false
	}
}

func (n *node) closeConnections() {
	for _, connection := range slices.Clone(n.connections) {
		connection.closeFromPeer(ErrPeerUnreachable)
	}
}

func (n *Network) addNode(joined network.Peer) {
	added := &node{index: joined.Index, pool: peer.NewGenerated(&joined), receiver: peer.Receiver{IsHidden: joined.Kind == truth.KindUnreachable}}
	n.nodes, n.digests = append(n.nodes, added), append(n.digests, peer.Digest{})
	for _, id := range joined.ListIDs() {
		n.endpoints[id] = endpoint{node: added, nodeIndex: added.index, region: joined.Region}
	}
}

// RejectProbers makes a peer close its prober connections, and refuse new ones under id. It stays listed.
func (n *Network) RejectProbers(id string) {
	n.disconnectProbers(n.endpoints[id].node)
	delete(n.endpoints, id)
}

// disconnectProbers handles a peer that has left or is delisted.
func (n *Network) disconnectProbers(unreachable *node) {
	unreachable.receiver.IsHidden = true
	unreachable.closeConnections()
	changedAt := n.now
	n.ScheduleAfter(network.DirectoryLag, func() { n.directory, n.directoryTime = gossip.Directory{}, changedAt })
}
