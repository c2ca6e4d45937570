package mesh

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"gossipmap/internal/lab/emulator/reactor"
)

const (
	// keepaliveInterval keeps tunnels and address translation entries on the path
	// from expiring, which would delay the next frame.
	keepaliveInterval = 5 * time.Second
	dialTimeout       = 10 * time.Second
	redialInterval    = time.Second
	// maxQueuedSize limits the bytes queued for a neighbor that does not read.
	maxQueuedSize = 64 << 20
)

// Config describes one host's position in a mesh.
type Config struct {
	// RunID is common to all hosts of a mesh, and keeps out those of another.
	RunID uint64
	Grid  Grid
	Index int
	// Addresses maps at least the neighbors of Index to their listen addresses.
	Addresses map[int]string
}

// Mesh is one host's endpoint. Its methods belong to the goroutine of its loop.
type Mesh struct {
	// SentBytes counts the flushed records, forwarded ones included.
	SentBytes int64

	config      Config
	loop        *reactor.Loop
	logger      *slog.Logger
	router      *router
	connections map[int]*connection
	// unflushed lists the connections that have output.
	unflushed       []*connection
	startedAt       time.Time
	lastKeepaliveAt time.Duration
	cancelDialers   map[int]context.CancelFunc
}

// Start accepts neighbors with a lower index on listener, which the caller closes,
// and dials the others until ctx is cancelled. deliver receives the concatenation
// of one or more whole arguments of Send, valid only during the call.
func Start(ctx context.Context, config Config, loop *reactor.Loop, listener net.Listener, logger *slog.Logger,
	deliver func(source int, payload []byte) error,
) *Mesh {
	m := &Mesh{
		config: config, loop: loop, logger: logger, startedAt: time.Now(),
		connections: map[int]*connection{}, cancelDialers: map[int]context.CancelFunc{},
	}
	m.router = newRouter(config.Grid, config.Index, m, deliver)
	go loop.ServeListener(listener, func(socket *reactor.Socket) reactor.Handler { return m.newConnection(socket) })
	for _, neighbor := range m.router.neighbors {
		if neighbor > config.Index {
			dialContext, cancel := context.WithCancel(ctx)
			m.cancelDialers[neighbor] = cancel
			go m.maintainConnection(dialContext, neighbor)
		}
	}
	return m
}

// Send queues payload, of 1 to MaxPayloadSize bytes, for another host until the next Flush.
func (m *Mesh) Send(destination int, payload []byte) { m.router.sendPayload(destination, payload) }

// HasOutput reports whether data waits for Flush.
func (m *Mesh) HasOutput() bool { return len(m.unflushed)+len(m.router.unsent) > 0 }

// Flush writes once to each neighbor that has output, and runs the timers. It
// must be called at least ten times a second.
func (m *Mesh) Flush() {
	now := time.Since(m.startedAt)
	m.router.flushRecords(now)
	if now-m.lastKeepaliveAt >= keepaliveInterval {
		m.lastKeepaliveAt = now
		for neighbor := range m.connections {
			m.writeRecord(neighbor, m.newHello())
		}
	}
	for _, c := range m.unflushed {
		m.SentBytes += int64(len(c.output))
		c.socket.Write(c.output)
		c.output = c.output[:0]
	}
	m.unflushed = m.unflushed[:0]
}

// RemoveHost stops all traffic to, from and through a host that has failed.
func (m *Mesh) RemoveHost(host int) {
	m.router.removeHost(host)
	if cancel := m.cancelDialers[host]; cancel != nil {
		cancel()
	}
	m.closeConnection(host)
}

// CountMissingNeighbors returns the number of neighbors that are neither connected nor removed.
func (m *Mesh) CountMissingNeighbors() int {
	count := 0
	for _, neighbor := range m.router.neighbors {
		if !m.isConnected(neighbor) && !m.router.streams[neighbor].removed {
			count++
		}
	}
	return count
}

// CountRetransmissions returns how often a stream was sent again along another route.
func (m *Mesh) CountRetransmissions() int { return m.router.retransmissionCount }

func (m *Mesh) isConnected(neighbor int) bool { return m.connections[neighbor] != nil }

func (m *Mesh) writeRecord(neighbor int, r record) {
	if c := m.connections[neighbor]; c != nil {
		if len(c.output) == 0 {
			m.unflushed = append(m.unflushed, c)
		}
		c.output = appendRecord(c.output, r)
	}
}

func (m *Mesh) newHello() record {
	return record{recordType: recordHello, source: m.config.Index, offset: m.config.RunID}
}

func (m *Mesh) closeConnection(neighbor int) {
	if c := m.connections[neighbor]; c != nil {
		c.socket.Close()
		c.HandleClose(net.ErrClosed)
	}
}

// maintainConnection dials neighbor whenever there is no connection to it.
func (m *Mesh) maintainConnection(ctx context.Context, neighbor int) {
	for {
		if err := m.runConnection(ctx, neighbor); err != nil && ctx.Err() == nil {
			m.logger.Warn("cannot connect to neighbor host", "neighbor", neighbor, "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialInterval):
		}
	}
}

// runConnection dials neighbor and waits until that connection closes.
func (m *Mesh) runConnection(ctx context.Context, neighbor int) error {
	dialed, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", m.config.Addresses[neighbor])
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err = m.loop.Adopt(dialed, func(socket *reactor.Socket) reactor.Handler {
		c := m.newConnection(socket)
		c.onClose = cancel
		return c
	})
	if err == nil {
		<-ctx.Done()
	}
	return err
}

// connection is the reactor.Handler of a socket to a neighbor.
type connection struct {
	mesh     *Mesh
	socket   *reactor.Socket
	neighbor int // -1 before the neighbor's hello
	output   []byte
	onClose  func()
}

func (m *Mesh) newConnection(socket *reactor.Socket) *connection {
	socket.MaxOutputSize = maxQueuedSize
	socket.Write(appendRecord(nil, m.newHello()))
	return &connection{mesh: m, socket: socket, neighbor: -1, onClose: func() {}}
}

func (c *connection) HandleData(data []byte) (int, error) {
	now := time.Since(c.mesh.startedAt)
	for consumedSize := 0; ; {
		received, size, err := decodeRecord(data[consumedSize:], c.mesh.config.Grid.HostCount)
		switch {
		case size == 0:
			return consumedSize, err
		case c.neighbor < 0:
			err = c.handleHello(received)
		case received.recordType != recordHello:
			err = c.mesh.router.handleRecord(c.neighbor, received, now)
		}
		if err != nil {
			return 0, err
		}
		consumedSize += size
	}
}

func (c *connection) handleHello(hello record) error {
	m := c.mesh
	if hello.recordType != recordHello || hello.offset != m.config.RunID {
		return fmt.Errorf("first record has type %d and run id %d, expected a hello of this run", hello.recordType, hello.offset)
	}
	if !m.config.Grid.areNeighbors(m.config.Index, hello.source) || m.router.streams[hello.source].removed {
		return fmt.Errorf("host %d is not a live neighbor of host %d", hello.source, m.config.Index)
	}
	m.closeConnection(hello.source)
	c.neighbor, m.connections[hello.source] = hello.source, c
	return nil
}

func (c *connection) HandleClose(err error) {
	c.mesh.logger.Debug("mesh connection closed", "neighbor", c.neighbor, "error", err)
	delete(c.mesh.connections, c.neighbor)
	c.onClose()
}
