// Package careless holds three mappers that each omit one safeguard of the real
// one. Its tests show the resulting failure, and that the scorer detects it.
package careless

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
	"gossipmap/snapshot"
)

// Network is a prober's access to a network, in real or virtual time.
type Network struct {
	Rules     gossip.Rules
	Directory gossip.Directory
	Dialer    protocol.Dialer
	// DialConcurrency is the number of simultaneous connection attempts. Zero means 1.
	DialConcurrency int
	GetTime         func() time.Time
	Sleep           func(time.Duration)
}

// Mapper publishes every echo of a marker as a link. It serves for one map.
type Mapper struct {
	network     Network
	connections []protocol.Connection
	startedAt   time.Time
	lastChannel uint64

	// mutex guards the fields below.
	mutex           sync.Mutex
	neighbors       [][]measurement.PeerIndex
	disconnectCount int
}

// Connect opens one connection to each listed peer.
func Connect(ctx context.Context, network Network) (*Mapper, error) {
	m := &Mapper{network: network, neighbors: make([][]measurement.PeerIndex, len(network.Directory.Peers))}
	m.connections = make([]protocol.Connection, len(m.neighbors))
	var group errgroup.Group
	group.SetLimit(max(1, network.DialConcurrency))
	for index, entry := range network.Directory.Peers {
		group.Go(func() (err error) {
			m.connections[index], err = network.Dialer.Dial(ctx, entry, &handler{m, measurement.PeerIndex(index)})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		m.Close()
		return nil, err
	}
	m.startedAt = network.GetTime()
	return m, nil
}

// Close closes all connections.
func (m *Mapper) Close() {
	for _, connection := range m.connections {
		if connection != nil {
			_ = connection.Close()
		}
	}
}

// CountDisconnects returns the number of connections that have closed.
func (m *Mapper) CountDisconnects() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.disconnectCount
}

func (m *Mapper) listNeighbors(peer int) []measurement.PeerIndex {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.neighbors[peer])
}

func (m *Mapper) sendMessages(peer int, messages ...gossip.Message) {
	_ = m.connections[peer].Send(protocol.Request{Messages: messages}) // HandleClose counts a failure
}

func (m *Mapper) buildSnapshot() *snapshot.Snapshot {
	start, end := snapshot.NewTime(m.startedAt), snapshot.NewTime(m.network.GetTime())
	result := &snapshot.Snapshot{
		FormatVersion: snapshot.FormatVersion, Number: 1,
		Window: snapshot.Window{Start: start, Instant: (start + end) / 2, End: end},
	}
	entries := m.network.Directory.Peers
	for index, entry := range entries {
		result.Peers = append(result.Peers, snapshot.Peer{ID: entry.ID, Region: entry.Region, Status: snapshot.StatusMeasured})
		for _, neighbor := range m.listNeighbors(index) {
			if index < int(neighbor) {
				result.Links = append(result.Links, snapshot.Link{A: entry.ID, B: entries[neighbor].ID})
			}
		}
	}
	return result
}

// handler implements protocol.Handler for the connection to peer.
type handler struct {
	*Mapper
	peer measurement.PeerIndex
}

func (h *handler) HandleEcho(messages []gossip.Message, _ protocol.Timestamp) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range messages {
		source, isVersion := measurement.ParseVersionOwner(&messages[index])
		if isVersion && source != h.peer && !slices.Contains(h.neighbors[h.peer], source) {
			h.neighbors[h.peer] = append(h.neighbors[h.peer], source)
			h.neighbors[source] = append(h.neighbors[source], h.peer)
		}
	}
}

func (h *handler) HandleAnswer(uint32, []bool, protocol.Timestamp) {}

func (h *handler) HandleClose(error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.disconnectCount++
}
