package virtual

import (
	"errors"
	"math"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/lab/scenario"
)

// Reasons for which a peer refuses or closes a connection.
var (
	ErrPeerUnreachable = errors.New("the peer is unreachable")
	ErrConnectionReset = errors.New("connection reset by peer")
	ErrFloodLimit      = errors.New("the connection exceeded the flood limit")
	ErrIdleTimeout     = errors.New("the connection reached the idle timeout")
)

// Client describes the prober's end of a connection. All callbacks are optional.
type Client struct {
	// Name is what a peer bans.
	Name   string
	Region scenario.Region
	// HandleOpen is called when the peer's acceptance arrives.
	HandleOpen func()
	// HandleEcho is called with each relayed frame, which it must not modify.
	HandleEcho func(messages []gossip.Message)
	// HandleClose is called when the peer's refusal or close arrives.
	HandleClose func(err error)
}

// Connection is a prober connection.
type Connection struct {
	endpoint
	network                      *Network
	client                       Client
	id                           peer.ConnectionID
	toPeer, toProber             packetPath
	hostMachine, proberMachine   *machine
	messageLimiter, queryLimiter peer.Limiter
	// isAccepted and lastFrameAt are the state of the peer's end.
	isAccepted  bool
	lastFrameAt time.Duration
}

// endpoint is what an ID leads to. node is nil for a dead entry or an unknown ID.
type endpoint struct {
	node      *node
	nodeIndex int32
	region    scenario.Region
	failure   network.Failure
}

// DialEntry is Dial for a directory entry. An address other than the listed one refuses the connection.
func (n *Network) DialEntry(entry gossip.DirectoryEntry, client Client) *Connection {
	if entry.Address != formatAddress(entry.ID) {
		return n.Dial("", client)
	}
	return n.Dial(entry.ID, client)
}

// Dial starts to connect to an ID or an alias. The caller may send at once, because
// the connection is FIFO. It needs a timeout, because a mute entry causes no callback.
func (n *Network) Dial(id string, client Client) *Connection {
	c := &Connection{network: n, client: client, endpoint: n.endpoints[id]}
	if c.proberMachine = n.findProberMachine(client.Name); c.node != nil {
		c.hostMachine = selectMachine(n.hostMachines, uint32(c.node.index))
	}
	c.toPeer.delay, c.toProber.delay = network.DrawProberDelays(n.config.Delay, n.random, client.Region, c.region)
	c.sendOn(&c.toPeer, c.acceptOrRefuse)
	return c
}

// Close closes the prober's end. The Client's callbacks get no further call.
func (c *Connection) Close() {
	c.client = Client{Name: c.client.Name}
	c.sendOn(&c.toPeer, c.detachFromPeer)
}

func (c *Connection) sendOn(direction *packetPath, handleArrival func()) {
	c.network.scheduleAt(c.drawPacketArrival(direction), handleArrival)
}

func (c *Connection) sendEcho(frame []gossip.Message) {
	c.network.queue.Push(c.drawPacketArrival(&c.toProber), event{handler: (*echoReceiver)(c), messages: frame})
}

// echoReceiver is the prober's end of a Connection.
type echoReceiver Connection

func (c *echoReceiver) prefetch(_ *Network, next *event) int {
	return len(c.client.Name) + int(c.lastFrameAt) + int(next.messages[0].Rank)
}

// handleEvent discards a frame that was in flight when the connection closed.
func (c *echoReceiver) handleEvent(_ *Network, frame []gossip.Message) {
	if c.isAccepted && c.client.HandleEcho != nil {
		c.client.HandleEcho(frame)
	}
}

func (c *Connection) acceptOrRefuse() {
	err := ErrPeerUnreachable
	switch {
	case c.failure == network.FailureMute:
		return
	case c.failure == network.FailureReset:
		err = ErrConnectionReset
	case c.node != nil && !c.node.isOffline && c.network.history.Peers[c.node.index].IsReachable(c.network.now):
		err = c.node.gate.AdmitProber(c.network.now, c.client.Name)
	}
	if err != nil {
		c.closeFromPeer(err)
		return
	}
	// Links take their IDs from 0 upward, and prober connections from the top downward.
	c.id, c.isAccepted, c.lastFrameAt = math.MaxUint32-peer.ConnectionID(c.node.acceptedCount), true, c.network.now
	c.node.acceptedCount++
	c.node.connections = append(c.node.connections, c)
	c.checkIdleTimeout()
	c.sendOn(&c.toProber, func() {
		if c.client.HandleOpen != nil {
			c.client.HandleOpen()
		}
	})
}

func (c *Connection) checkIdleTimeout() {
	switch deadline := c.lastFrameAt + gossip.IdleTimeout; {
	case !c.isAccepted:
	case c.network.now < deadline:
		c.network.scheduleAt(deadline, c.checkIdleTimeout)
	default:
		c.closeFromPeer(ErrIdleTimeout)
	}
}

func (c *Connection) closeForFlooding() {
	c.node.gate.Ban(c.network.now, c.client.Name)
	c.closeFromPeer(ErrFloodLimit)
}

func (c *Connection) closeFromPeer(reason error) {
	c.detachFromPeer()
	c.sendOn(&c.toProber, func() {
		if c.client.HandleClose != nil {
			c.client.HandleClose(reason)
		}
	})
}

func (c *Connection) detachFromPeer() {
	if c.isAccepted {
		c.isAccepted = false
		c.node.gate.ReleaseProber()
		c.node.connections = slices.DeleteFunc(c.node.connections, func(other *Connection) bool { return other == c })
	}
}
