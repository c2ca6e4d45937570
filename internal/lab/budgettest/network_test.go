package budgettest

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/peer"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

// stall blocks the paths that share it until a Unix time in nanoseconds.
type stall struct{ until atomic.Int64 }

func (s *stall) start(duration time.Duration) { s.until.Store(time.Now().Add(duration).UnixNano()) }

// newPath returns a function that runs deliveries in FIFO order, after delay and any stall.
func newPath(ctx context.Context, delay time.Duration, blocked *stall) func(deliver func()) {
	queue := make(chan func(), 4096)
	go func() {
		for ctx.Err() == nil {
			select {
			case deliver := <-queue:
				deliver()
			case <-ctx.Done():
			}
		}
	}()
	return func(deliver func()) {
		arrival := time.Now().Add(delay)
		queue <- func() {
			for wait := time.Until(arrival); ; {
				time.Sleep(wait)
				if wait = time.Until(time.Unix(0, blocked.until.Load())); wait <= 0 {
					break
				}
			}
			deliver()
		}
	}
}

// newDelayedPipe returns the two ends of a byte stream over two paths.
func newDelayedPipe(ctx context.Context, delay, returnDelay time.Duration, blocked *stall) (net.Conn, net.Conn) {
	near, nearInner := net.Pipe()
	far, farInner := net.Pipe()
	forward := func(source, target net.Conn, delay time.Duration) {
		send, buffer := newPath(ctx, delay, blocked), make([]byte, 1<<16)
		for {
			count, err := source.Read(buffer)
			if err != nil {
				send(func() { _ = target.Close() })
				return
			}
			data := slices.Clone(buffer[:count])
			send(func() { _, _ = target.Write(data) })
		}
	}
	go forward(nearInner, farInner, delay)
	go forward(farInner, nearInner, returnDelay)
	return near, far
}

type testPeer struct {
	pool       *peer.Peer
	gate       peer.Gate
	injections peer.Injections
	// connections holds the function that sends a frame, by connection ID.
	connections []func([]gossip.Message)
}

type testNetwork struct {
	ctx        context.Context
	startedAt  time.Time
	mutex      sync.Mutex
	meter      *peer.Meter
	floodLimit int
	peers      []*testPeer
	// unlistedRelays holds the keys of the messages that unlisted peers relayed.
	unlistedRelays map[measurement.Slot]bool
}

// newTestNetwork returns a random graph in which a third of the links are slow.
func newTestNetwork(ctx context.Context, random *rand.Rand, rules gossip.Rules) *testNetwork {
	n := &testNetwork{ctx: ctx, startedAt: time.Now(), floodLimit: rules.FloodLimit, meter: peer.NewMeter(rules.FloodLimit)}
	n.unlistedRelays = map[measurement.Slot]bool{}
	for range peerCount {
		n.peers = append(n.peers, &testPeer{pool: peer.New(rules, false)})
	}
	for range peerCount * (1 + random.IntN(4)) {
		delay := drawDuration(random, 5*time.Millisecond, 150*time.Millisecond)
		if random.IntN(3) == 0 {
			delay = drawDuration(random, delay, maxLinkDelay)
		}
		ends := random.Perm(peerCount)
		a, b := n.peers[ends[0]], n.peers[ends[1]]
		toB, toA := n.newSender(b, delay), n.newSender(a, delay)
		a.connections, b.connections = append(a.connections, toB), append(b.connections, toA)
	}
	return n
}

// newSender returns the sending end of target's next connection.
func (n *testNetwork) newSender(target *testPeer, delay time.Duration) func([]gossip.Message) {
	send, id, limiter := newPath(n.ctx, delay, &stall{}), len(target.connections), &peer.Limiter{}
	return func(messages []gossip.Message) {
		send(func() {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			acceptedCount, _ := n.meter.AdmitLinkMessages(limiter, n.floodLimit, time.Since(n.startedAt), len(messages))
			n.receiveFrame(target, id, messages[:acceptedCount])
		})
	}
}

func (n *testNetwork) receiveFrame(target *testPeer, connection int, messages []gossip.Message) {
	relay := target.pool.Receive(time.Since(n.startedAt), peer.ConnectionID(connection), messages)
	if slices.Contains(n.peers[listedPeerCount:], target) {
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

// peerDialer implements protocol.Dialer.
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
	handler          protocol.Handler
	limiter, queries peer.Limiter
	send, reply      func(func())
	idleTimer        *time.Timer
}

func (d peerDialer) Dial(_ context.Context, entry gossip.DirectoryEntry, handler protocol.Handler) (protocol.Connection, error) {
	time.Sleep(2 * d.delay)
	n := d.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index, _ := strconv.Atoi(entry.ID)
	target := n.peers[index]
	if err := target.gate.AdmitProber(time.Since(n.startedAt), ""); err != nil {
		return nil, err
	}
	shift := time.Duration(float64(d.delay) * d.asymmetry)
	c := &proberConnection{
		network: n, target: target, id: len(target.connections), handler: handler,
		send: newPath(n.ctx, d.delay-shift, d.blocked), reply: newPath(n.ctx, d.delay+shift, d.blocked),
	}
	c.idleTimer = time.AfterFunc(gossip.IdleTimeout, c.closeAtPeer)
	target.connections = append(target.connections, func(frame []gossip.Message) {
		c.reply(func() { handler.HandleEcho(frame, protocol.Timestamp{At: time.Now()}) })
	})
	return c, nil
}

func (c *proberConnection) Send(request protocol.Request) error {
	request.Messages, request.Query = slices.Clone(request.Messages), slices.Clone(request.Query)
	c.send(func() {
		n := c.network
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if c.target.connections[c.id] == nil {
			return
		}
		now := time.Since(n.startedAt)
		c.idleTimer.Reset(gossip.IdleTimeout)
		acceptedCount, _ := n.meter.AdmitProberMessages(&c.limiter, &c.target.injections, n.floodLimit, now, len(request.Messages))
		n.receiveFrame(c.target, c.id, request.Messages[:acceptedCount])
		n.meter.AdmitQuery(&c.queries, now)
		var held []bool
		for _, version := range request.Query {
			held = append(held, c.target.pool.Has(now, &version))
		}
		c.reply(func() { c.handler.HandleAnswer(request.ID, held, protocol.Timestamp{At: time.Now()}) })
	})
	return nil
}

// Close lets the backlog arrive, which is the worse case for the budget.
func (c *proberConnection) Close() error {
	c.send(c.closeAtPeer)
	return nil
}

func (c *proberConnection) closeAtPeer() {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.target.connections[c.id] != nil {
		c.target.connections[c.id] = nil
		c.target.gate.ReleaseProber()
		c.reply(func() { c.handler.HandleClose(protocol.ErrClosedByPeer) })
	}
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
