package hiddentest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/measurement"
)

// The times of a batch, from the start of its staging. Batches do not overlap.
const (
	releaseTime = 500 * time.Millisecond
	// waveTime separates the release from the marker window, and that from the check.
	waveTime = 700 * time.Millisecond
	// checkWindow spreads the queries of a check. As much time follows for the answers.
	checkWindow = 500 * time.Millisecond
	// pingInterval, in batches, keeps the witnesses' connections within the idle timeout.
	pingInterval = 5
)

// lagModel adds the queues of real processes to the network's delays.
type lagModel struct {
	// machines delays the packets between peers and probers, most in the middle of a wave.
	machines virtual.Machines
	// injectionLag is the mean of an exponential delay of each prober's releases in each batch.
	injectionLag time.Duration
}

// prober has a monotonic clock with an offset and a drift, of which the leader has a wrong estimate.
type prober struct {
	name                  string
	region                scenario.Region
	clockOffset           time.Duration
	clockRate             float64
	originError, dueError time.Duration
	connections           []*connection
}

func (p *prober) readClock(now time.Duration) time.Duration {
	return p.clockOffset + time.Duration(p.clockRate*float64(now))
}

type connection struct {
	*virtual.Connection
	prober       *prober
	minRoundTrip time.Duration
	record       measurement.PeerRecord
	hits         []measurement.Hit
}

// peerConnections holds the owner's connection and the witness's.
type peerConnections [2]*connection

// fleet executes plans as the probers do: owners stage, witnesses inject the release, and both record echoes.
type fleet struct {
	network *virtual.Network
	lag     lagModel
	random  *rand.Rand
	probers []*prober
	peers   []peerConnections
	// These belong to the current batch.
	slot                 measurement.Slot
	startedAt, checkedAt time.Duration
	isDeferred           bool
}

func newFleet(network *virtual.Network, config *scenario.Scenario, lag lagModel) *fleet {
	f := &fleet{network: network, lag: lag, random: rand.New(rand.NewPCG(config.Seed, 2))}
	network.SetMachines(lag.machines)
	for index, region := range config.Network.AssignRegions(config.Mapper.Probers) {
		f.probers = append(f.probers, &prober{
			name: fmt.Sprintf("p%d", index), region: region, clockOffset: time.Duration(f.random.Int64N(int64(time.Hour))), clockRate: 1 + 50e-6*f.random.NormFloat64(),
			originError: time.Duration(f.random.NormFloat64() * float64(30*time.Millisecond)), dueError: time.Duration(f.random.NormFloat64() * float64(time.Millisecond)),
		})
	}
	return f
}

// connectPeer gives entry the next index. Its witness is in another region if its own has one prober.
func (f *fleet) connectPeer(entry gossip.DirectoryEntry) {
	candidates := slices.Clone(f.probers)
	f.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	isRemote := func(p *prober) bool { return p.region.String() != entry.Region }
	candidates = append(slices.DeleteFunc(slices.Clone(candidates), isRemote), slices.DeleteFunc(candidates, func(p *prober) bool { return !isRemote(p) })...)
	var connections peerConnections
	for index := range connections {
		c := &connection{prober: candidates[index], record: measurement.PeerRecord{Peer: measurement.PeerIndex(len(f.peers)), Connection: 1}}
		c.Connection = f.network.DialEntry(entry, virtual.Client{Name: c.prober.name, Region: c.prober.region, HandleEcho: func(frame []gossip.Message) { f.recordEcho(c, frame) }})
		c.prober.connections, connections[index] = append(c.prober.connections, c), c
	}
	f.peers = append(f.peers, connections)
}

func (f *fleet) recordEcho(c *connection, frame []gossip.Message) {
	at := measurement.Microseconds((c.prober.readClock(f.network.GetTime()) - c.prober.readClock(f.startedAt)).Microseconds())
	for index := range frame {
		message := &frame[index]
		owner, hasOwner := measurement.ParseVersionOwner(message)
		switch {
		case message.Channel != f.slot.Channel:
		case hasOwner && (owner != c.record.Peer || f.isDeferred) && message.Rank >= measurement.MarkerRank:
			c.hits = append(c.hits, measurement.Hit{Peer: c.record.Peer, Source: owner, Layer: uint8(message.Sequence - 1), At: at, BeforeCheck: f.network.GetTime() < f.checkedAt})
		case c.record.EchoAt == 0:
			c.record.EchoAt = at
		}
	}
}

func (f *fleet) sendQuery(c *connection, versions []gossip.Message) {
	sentAt := f.network.GetTime()
	c.SendQuery(versions, func(held []bool) {
		roundTrip := f.network.GetTime() - sentAt
		if c.minRoundTrip == 0 || roundTrip < c.minRoundTrip {
			c.minRoundTrip = roundTrip
		}
		c.record.RoundTrip = measurement.Microseconds(roundTrip.Microseconds())
		for index, isHeld := range held {
			if isHeld {
				c.record.Held |= 1 << index
			}
		}
	})
}

// pingPeers measures the round trips of all connections, as calibration does.
func (f *fleet) pingPeers(roundCount int) {
	for range roundCount {
		for _, connections := range f.peers {
			for _, c := range connections {
				f.network.ScheduleAfter(time.Duration(f.random.Int64N(int64(time.Second))), func() { f.sendQuery(c, nil) })
			}
		}
		f.network.AdvanceTime(time.Second)
	}
}

// runBatch stages each peer with the rules that getRules returns.
func (f *fleet) runBatch(id measurement.BatchID, plan measurement.Plan, getRules func(measurement.PeerIndex) gossip.Rules) *measurement.Result {
	f.slot, f.startedAt = measurement.Slot{Channel: uint64(id)}, f.network.GetTime()
	checkTime := releaseTime + 2*waveTime + plan.MarkerWindow
	f.checkedAt, f.isDeferred = f.startedAt+checkTime, plan.HasDeferredLayers()
	batch := &measurement.Batch{Plan: plan, ID: id, Sweep: 1, PeerCount: len(f.peers), ReleasedAt: f.network.GetWallTime().Add(releaseTime / 2), CheckedAt: f.network.GetWallTime().Add(checkTime)}
	versions := f.buildVersions(plan, getRules)
	for peer, connections := range f.peers {
		for _, c := range connections {
			c.record, c.hits = measurement.PeerRecord{Peer: c.record.Peer, Connection: 1}, nil
		}
		connections[0].SendMessages(versions[peer])
	}
	f.scheduleRelease(plan.Origins)
	f.scheduleMarkers(plan)
	f.network.AdvanceTime(checkTime)
	for peer, connections := range f.peers {
		f.network.ScheduleAfter(time.Duration(f.random.Int64N(int64(checkWindow))), func() {
			if f.sendQuery(connections[0], versions[peer]); int(id)%pingInterval == peer%pingInterval {
				f.sendQuery(connections[1], nil)
			}
		})
	}
	f.network.AdvanceTime(2 * checkWindow)
	for peer, connections := range f.peers {
		if connections[0].record.EchoAt == 0 && connections[1].record.EchoAt == 0 {
			batch.Unconfirmed = append(batch.Unconfirmed, measurement.PeerIndex(peer))
		}
	}
	result := &measurement.Result{Batch: batch}
	for _, p := range f.probers {
		result.Observations = append(result.Observations, f.buildObservation(p, id))
	}
	return result
}

func (f *fleet) buildVersions(plan measurement.Plan, getRules func(measurement.PeerIndex) gossip.Rules) [][]gossip.Message {
	versions := make([][]gossip.Message, len(f.peers))
	for peer := range versions {
		versions[peer] = make([]gossip.Message, len(plan.Layers))
	}
	for layerIndex, layer := range plan.Layers {
		roles, levels := make([]measurement.Role, len(f.peers)), layer.GetLevels(len(f.peers))
		for _, source := range layer.Sources {
			if roles[source] = measurement.RoleSource; layer.IsDeferred {
				roles[source] = measurement.RoleSink
			}
		}
		for _, sink := range layer.Sinks {
			roles[sink] = measurement.RoleSink
		}
		for index, role := range roles {
			peer := measurement.PeerIndex(index)
			versions[peer][layerIndex] = f.slot.NewVersion(getRules(peer), layerIndex, peer, role, levels[peer])
		}
	}
	return versions
}

// scheduleRelease sends each release half a round trip before the start.
func (f *fleet) scheduleRelease(origins []measurement.PeerIndex) {
	lags := map[*prober]time.Duration{}
	for _, p := range f.probers {
		lags[p] = time.Duration(f.random.ExpFloat64() * float64(f.lag.injectionLag))
	}
	release := []gossip.Message{f.slot.NewRelease()}
	for _, origin := range origins {
		witness := f.peers[origin][1]
		f.network.ScheduleAfter(max(0, releaseTime-witness.minRoundTrip/2+witness.prober.dueError+lags[witness.prober]), func() { witness.SendMessages(release) })
	}
}

// scheduleMarkers makes the owners inject the deferred markers in order of level.
func (f *fleet) scheduleMarkers(plan measurement.Plan) {
	for layerIndex, layer := range plan.Layers {
		for index, level := range layer.SourceLevels {
			source := layer.Sources[index]
			marker := f.slot.NewVersion(gossip.Rules{}, layerIndex, source, measurement.RoleSource, level)
			f.network.ScheduleAfter(releaseTime+waveTime+plan.MarkerWindow*time.Duration(level)/math.MaxUint8, func() {
				f.peers[source][0].SendMessages([]gossip.Message{marker})
			})
		}
	}
}

func (f *fleet) buildObservation(p *prober, id measurement.BatchID) *measurement.Observation {
	observation := &measurement.Observation{
		Sweep: 1, Batch: id, Prober: p.name, Incarnation: 1, Epoch: p.readClock(f.startedAt), EpochTime: f.network.GetWallTime().Add(p.originError + f.startedAt - f.network.GetTime()),
	}
	for _, c := range p.connections {
		record := c.record
		if record.RoundTrip == 0 && record.EchoAt == 0 {
			continue
		}
		if record.RoundTrip == 0 {
			record.RoundTrip = measurement.Microseconds(c.minRoundTrip.Microseconds())
		}
		observation.Peers, observation.Hits = append(observation.Peers, record), append(observation.Hits, c.hits...)
	}
	return observation
}
