package simulator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/measurement"
	probe "gossipmap/internal/prober"
)

// The prober's timers.
const (
	tickInterval      = 20 * time.Millisecond
	heartbeatInterval = 100 * time.Millisecond
	keepaliveInterval = gossip.IdleTimeout / 3
)

// A prober's monotonic clock has a random offset and a random rate error.
const (
	maxClockOffset = 1000 * time.Hour
	maxClockDrift  = 50e-6
)

// prober follows the control protocol without goroutines, sockets or a spool.
// It has no processing delay and never fails.
type prober struct {
	cluster     *cluster
	hello       control.Hello
	region      scenario.Region
	leaderDelay time.Duration
	clockOffset time.Duration
	clockDrift  float64

	scope   control.Scope
	batches []*probe.BatchRecorder
	updates probe.UpdateLog
	// peers holds the values of peersByIndex in a deterministic order.
	peers           []*peerConnection
	peersByIndex    map[measurement.PeerIndex]*peerConnection
	connectionCount uint32
	usable          bitset.BitSet
	usableChanged   bool
	// commandReceivedAt is 0 until the first command opens the session.
	commandSentAt, commandReceivedAt time.Duration
	nextHeartbeatAt                  time.Duration
}

type peerConnection struct {
	index      measurement.PeerIndex
	number     uint32
	connection *virtual.Connection
	pending    []request
	// isIdle is true if nothing was sent in this keepalive interval.
	isIdle bool
	// isAssigned is false once the peer has left the shard. The connection then
	// stays open until lastBatch is observed.
	isAssigned bool
	lastBatch  measurement.BatchID
}

func newProber(c *cluster, name string, region scenario.Region, random *rand.Rand) *prober {
	return &prober{
		cluster: c, region: region, leaderDelay: network.GetBaseDelay(region, scenario.CoordinatorRegion),
		hello:        control.Hello{Version: control.ProtocolVersion, Name: name, Region: region.String(), Incarnation: random.Uint64()},
		clockOffset:  time.Duration(random.Int64N(int64(maxClockOffset))),
		clockDrift:   (2*random.Float64() - 1) * maxClockDrift,
		peersByIndex: map[measurement.PeerIndex]*peerConnection{},
	}
}

func (p *prober) readClock() time.Duration {
	now := p.cluster.network.GetTime()
	return p.clockOffset + now + time.Duration(float64(now)*p.clockDrift)
}

func (p *prober) applyCommand(command *control.Command) {
	p.commandSentAt, p.commandReceivedAt = command.SentAt, p.readClock()
	if command.Scope != nil {
		p.scope = *command.Scope
		p.batches = slices.DeleteFunc(p.batches, func(batch *probe.BatchRecorder) bool { return !slices.Contains(p.scope.Batches, batch.Batch) })
		p.updates.RetainBatches(p.scope.Batches)
	}
	if command.Shard != nil {
		p.applyShard(command.Shard)
	}
	for _, watch := range command.Watches {
		if p.findBatch(watch.Batch) == nil {
			p.batches = append(p.batches, probe.NewBatchRecorder(watch, p.scope.Rules, p.readClock()))
		}
	}
	for _, grant := range command.Grants {
		for _, write := range grant.Writes {
			p.sendWrite(p.findBatch(grant.Batch), grant.ID, write)
		}
	}
	for _, check := range command.Checks {
		p.startCheck(p.findBatch(check.Batch), check)
	}
}

func (p *prober) findBatch(id measurement.BatchID) *probe.BatchRecorder {
	if index := slices.IndexFunc(p.batches, func(batch *probe.BatchRecorder) bool { return batch.Batch == id }); index >= 0 {
		return p.batches[index]
	}
	return nil
}

func (p *prober) handleTick() {
	now := p.readClock()
	for _, batch := range p.batches {
		if batch.IsComplete(now) {
			observation := batch.BuildObservation(p.hello, p.scope)
			p.cluster.scheduleAfter(p.leaderDelay+saveTime, func() { p.cluster.fleet.Acknowledge(observation) })
			p.closeUnassignedPeers(batch.Batch)
		}
	}
	if p.commandReceivedAt != 0 && (now >= p.nextHeartbeatAt || p.updates.HasUnsent()) {
		p.sendHeartbeat(now)
	}
}

func (p *prober) sendHeartbeat(now time.Duration) {
	c := p.cluster
	heartbeat := &control.Heartbeat{
		Time: now, CommandSentAt: p.commandSentAt, CommandReceivedAt: p.commandReceivedAt,
		ClockOrigin: p.scope.ClockOrigin,
		Sweep:       p.scope.Sweep, Updates: p.updates.TakeUnsent(),
	}
	if p.usableChanged {
		heartbeat.Usable, p.usableChanged = p.usable.Clone(), false
	}
	p.nextHeartbeatAt = now + heartbeatInterval
	c.scheduleAfter(p.leaderDelay, func() { c.fleet.HandleHeartbeat(p.hello.Name, heartbeat, c.network.GetWallTime()) })
}

func (p *prober) applyShard(shard *control.Shard) {
	for _, peer := range p.peers {
		if peer.isAssigned && len(p.batches) > 0 {
			peer.lastBatch = p.batches[len(p.batches)-1].Batch
		}
		_, peer.isAssigned = shard.Peers[peer.index]
	}
	p.closeUnassignedPeers(0)
	for _, index := range slices.Sorted(maps.Keys(shard.Peers)) {
		if p.peersByIndex[index] == nil {
			p.dialPeer(index, shard.Peers[index].ID)
		}
	}
}

func (p *prober) dialPeer(index measurement.PeerIndex, id string) {
	p.connectionCount++
	peer := &peerConnection{index: index, number: p.connectionCount, isAssigned: true}
	p.peers, p.peersByIndex[index] = append(p.peers, peer), peer
	peer.connection = p.cluster.network.Dial(id, virtual.Client{
		Name: p.hello.Name, Region: p.region,
		HandleOpen: func() { p.setUsable(index, true) },
		HandleEcho: func(messages []gossip.Message) {
			p.updates.AddEcho(p.batches, index, peer.number, messages, p.readClock())
		},
		HandleClose: func(error) { p.handleClose(peer) },
	})
}

func (p *prober) setUsable(index measurement.PeerIndex, isUsable bool) {
	p.usable.SetTo(uint(index), isUsable)
	p.usableChanged = true
}

func (p *prober) closeUnassignedPeers(observedBatch measurement.BatchID) {
	p.peers = slices.DeleteFunc(p.peers, func(peer *peerConnection) bool {
		if peer.isAssigned || peer.lastBatch > observedBatch || len(peer.pending) > 0 {
			return false
		}
		peer.connection.Close()
		p.setUsable(peer.index, false)
		delete(p.peersByIndex, peer.index)
		return true
	})
}

func (p *prober) pingIdlePeers() {
	for _, peer := range p.peers {
		if peer.isIdle {
			peer.connection.SendQuery(nil, func([]bool) {})
		}
		peer.isIdle = true
	}
}
