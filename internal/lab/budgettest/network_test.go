package budgettest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/measurement"
	"gossipmap/internal/prober"
	"gossipmap/protocol"
)

type testPeer struct {
	pool       *peer.Peer
	gate       peer.Gate
	injections peer.Injections
	// connections holds the function that sends a frame, by connection ID.
	connections []func([]gossip.Message)
	// floodLimit, unless 0, replaces that of the network on the peer's links.
	floodLimit int
	// The peer receives nothing until offlineUntil.
	offlineUntil time.Duration
	// filterFrame, unless nil, returns the part of a frame that the peer receives.
	filterFrame func([]gossip.Message) []gossip.Message
	// handleRelay, unless nil, replaces testNetwork.unlistedRelays for this peer.
	handleRelay func([]gossip.Message)
}

type testNetwork struct {
	scheduler  *scheduler
	meter      *peer.Meter
	floodLimit int
	peers      []*testPeer
	// unlistedRelays holds the keys of the messages that unlisted peers relayed.
	unlistedRelays map[measurement.Slot]bool
	// injectedAt holds the latest time at which a prober has sent each key.
	injectedAt map[measurement.Key]time.Time
	// handleInjection, unless nil, gets each key before injectedAt does.
	handleInjection func(measurement.Key)
}

// newTestNetwork returns a random graph in which a third of the links are slow.
func newTestNetwork(scheduler *scheduler, random *rand.Rand, rules gossip.Rules) *testNetwork {
	n := &testNetwork{scheduler: scheduler, floodLimit: rules.FloodLimit, meter: peer.NewMeter(rules.FloodLimit)}
	n.unlistedRelays, n.injectedAt = map[measurement.Slot]bool{}, map[measurement.Key]time.Time{}
	for range peerCount {
		n.peers = append(n.peers, &testPeer{pool: peer.New(rules, false)})
	}
	for range peerCount * (1 + random.IntN(4)) {
		delay := drawDuration(random, 5*time.Millisecond, 150*time.Millisecond)
		if random.IntN(3) == 0 {
			delay = drawDuration(random, delay, maxLinkDelay)
		}
		ends := random.Perm(peerCount)
		n.addLink(n.peers[ends[0]], n.peers[ends[1]], delay)
	}
	return n
}

func (n *testNetwork) addLink(a, b *testPeer, delay time.Duration) {
	toB, toA := n.newSender(b, delay), n.newSender(a, delay)
	a.connections, b.connections = append(a.connections, toB), append(b.connections, toA)
}

// newSender returns the sending end of target's next connection.
func (n *testNetwork) newSender(target *testPeer, delay time.Duration) func([]gossip.Message) {
	send, id, limiter := n.scheduler.newPath(delay, &stall{}), len(target.connections), &peer.Limiter{}
	return func(messages []gossip.Message) {
		send(func() {
			acceptedCount, _ := n.meter.AdmitLinkMessages(limiter, cmp.Or(target.floodLimit, n.floodLimit), n.scheduler.now, len(messages))
			n.receiveFrame(target, id, messages[:acceptedCount])
		})
	}
}

func (n *testNetwork) receiveFrame(target *testPeer, connection int, messages []gossip.Message) {
	if n.scheduler.now < target.offlineUntil {
		return
	}
	if target.filterFrame != nil {
		messages = target.filterFrame(messages)
	}
	relay := target.pool.Receive(n.scheduler.now, peer.ConnectionID(connection), messages)
	if target.handleRelay != nil {
		target.handleRelay(relay.Messages)
	} else if slices.Contains(n.peers[listedPeerCount:], target) {
		for _, message := range relay.Messages {
			n.unlistedRelays[measurement.Slot{Channel: message.Channel, ReleaseSequence: message.Sequence}] = true
		}
	}
	for id, send := range target.connections {
		if frame := relay.SelectMessages(peer.ConnectionID(id)); send != nil && len(frame) > 0 {
			send(frame)
		}
	}
}

// peerDialer connects the incarnations of one prober to the peers.
type peerDialer struct {
	network *testNetwork
	delay   time.Duration
	blocked *stall
	// asymmetry is the share of delay that moves from the way to the peer to the way back.
	asymmetry float64
}

type proberConnection struct {
	network          *testNetwork
	target           *testPeer
	id               int
	stream           *prober.Stream
	readClock        func() time.Duration
	limiter, queries peer.Limiter
	send, reply      func(func())
	idleDeadline     time.Duration
}

func (d peerDialer) openConnection(entry gossip.DirectoryEntry, stream *prober.Stream, readClock func() time.Duration) (protocol.Connection, error) {
	n := d.network
	index, _ := strconv.Atoi(entry.ID)
	target := n.peers[index]
	if err := target.gate.AdmitProber(n.scheduler.now, ""); err != nil {
		return nil, err
	}
	shift := time.Duration(float64(d.delay) * d.asymmetry)
	c := &proberConnection{
		network: n, target: target, id: len(target.connections), stream: stream, readClock: readClock, idleDeadline: n.scheduler.now + gossip.IdleTimeout,
		send: n.scheduler.newPath(d.delay-shift, d.blocked), reply: n.scheduler.newPath(d.delay+shift, d.blocked),
	}
	c.enforceIdleTimeout()
	target.connections = append(target.connections, func(frame []gossip.Message) {
		c.reply(func() { stream.HandleEcho(frame, prober.Timestamp{At: c.readClock()}) })
	})
	return c, nil
}

func (c *proberConnection) Send(request protocol.Request) error {
	request.Messages, request.Query = slices.Clone(request.Messages), slices.Clone(request.Query)
	for _, message := range request.Messages {
		key := measurement.Key{Channel: message.Channel, Sequence: message.Sequence}
		if c.network.handleInjection != nil {
			c.network.handleInjection(key)
		}
		c.network.injectedAt[key] = c.network.scheduler.getWallTime()
	}
	c.send(func() {
		n := c.network
		if c.target.connections[c.id] == nil {
			return
		}
		now := n.scheduler.now
		c.idleDeadline = now + gossip.IdleTimeout
		acceptedCount, _ := n.meter.AdmitProberMessages(&c.limiter, &c.target.injections, n.floodLimit, now, len(request.Messages))
		n.receiveFrame(c.target, c.id, request.Messages[:acceptedCount])
		n.meter.AdmitQuery(&c.queries, now)
		var held []bool
		for _, version := range request.Query {
			held = append(held, c.target.pool.Has(now, &version))
		}
		c.reply(func() { c.stream.HandleAnswer(request.ID, held, prober.Timestamp{At: c.readClock()}) })
	})
	return nil
}

// Close lets the backlog arrive, which is the worse case for the budget.
func (c *proberConnection) Close() error {
	c.send(c.closeAtPeer)
	return nil
}

func (c *proberConnection) enforceIdleTimeout() {
	if s := c.network.scheduler; s.now < c.idleDeadline {
		s.scheduleAfter(c.idleDeadline-s.now, c.enforceIdleTimeout)
	} else {
		c.closeAtPeer()
	}
}

func (c *proberConnection) closeAtPeer() {
	if c.target.connections[c.id] != nil {
		c.target.connections[c.id] = nil
		c.target.gate.ReleaseProber()
		c.reply(func() { c.stream.HandleClose(protocol.ErrClosedByPeer) })
	}
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
