package careless

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// A batch of layersPerBatch layers with these delays keeps a flood limit of 10.
const (
	layersPerBatch = 4
	stagingTime    = time.Second
	settleTime     = 2 * time.Second
)

// unpacedProbeInterval is the pace of MapWithoutBudget: 20 probes a second.
const unpacedProbeInterval = 50 * time.Millisecond

// roleAssignment returns the role of a peer in one layer.
type roleAssignment func(peer int) measurement.Role

// MapWithoutProofs runs one batch in which every peer is a source or a sink. A sink
// relays a marker to adjacent sinks, so the map has false links from cross-talk.
func (m *Mapper) MapWithoutProofs() *snapshot.Snapshot {
	var layers []roleAssignment
	for bit := range layersPerBatch {
		layers = append(layers, func(peer int) measurement.Role {
			if peer>>bit&3 == 0 {
				return measurement.RoleSource
			}
			return measurement.RoleSink
		})
	}
	m.runBatch(layers)
	return m.buildSnapshot()
}

// MapWithoutBudget tests the pairs of one source with one unstaged conflict key
// each. Every key crosses every link, so peers disconnect each other and the prober.
func (m *Mapper) MapWithoutBudget() *snapshot.Snapshot {
	const source = 0
	for sink := 1; sink < len(m.connections); sink++ {
		m.lastChannel++
		marker := measurement.Slot{Channel: m.lastChannel}.NewVersion(m.network.Rules, 0, source, measurement.RoleSource, 0)
		marker.Sequence = 0
		m.sendMessages(sink, gossip.Message{Channel: m.lastChannel, Rank: measurement.RoleSink.Rank(m.network.Rules, 0)})
		m.sendMessages(source, marker)
		m.network.Sleep(unpacedProbeInterval)
	}
	m.network.Sleep(settleTime)
	return m.buildSnapshot()
}

// MapWithoutInstant finds the neighbors of one sink after another, with a single
// sink in each layer. Every link existed when it was probed, but under churn no
// moment had them all.
func (m *Mapper) MapWithoutInstant() *snapshot.Snapshot {
	for first := 0; first < len(m.connections); first += layersPerBatch {
		for previousCount := -1; ; {
			var layers []roleAssignment
			neighborCount := 0
			for sink := first; sink < min(first+layersPerBatch, len(m.connections)); sink++ {
				known := m.listNeighbors(sink)
				layers, neighborCount = append(layers, assignSingleSink(sink, known)), neighborCount+len(known)
			}
			if neighborCount == previousCount {
				break
			}
			previousCount = neighborCount
			m.runBatch(layers)
		}
	}
	return m.buildSnapshot()
}

func assignSingleSink(sink int, knownNeighbors []measurement.PeerIndex) roleAssignment {
	return func(peer int) measurement.Role {
		switch {
		case peer == sink:
			return measurement.RoleSink
		case slices.Contains(knownNeighbors, measurement.PeerIndex(peer)):
			return measurement.RoleBlocker
		default:
			return measurement.RoleSource
		}
	}
}

func (m *Mapper) runBatch(layers []roleAssignment) {
	m.lastChannel++
	for peer := range m.connections {
		var versions []gossip.Message
		for index, getRole := range layers {
			versions = append(versions, measurement.Slot{Channel: m.lastChannel}.NewVersion(m.network.Rules, index, measurement.PeerIndex(peer), getRole(peer), 0))
		}
		m.sendMessages(peer, versions...)
	}
	m.network.Sleep(stagingTime)
	for peer := range m.connections {
		m.sendMessages(peer, measurement.Slot{Channel: m.lastChannel}.NewRelease())
	}
	m.network.Sleep(settleTime)
}
