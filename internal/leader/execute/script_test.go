package execute

import (
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/fleet"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/sweep/calibrate"
	"gossipmap/internal/timing"
)

const peerCount = 12

// script drives an executor whose two probers reach every peer without delay.
type script struct {
	*Executor
	t           *testing.T
	config      Config
	origin, now time.Time
	updates     map[string][]*control.Update
	// Probers do not reach the disconnected peers. The unanswering ones stay connected, and
	// the ignoring ones answer that they hold nothing. None of them echoes.
	disconnected, unanswering, ignoring bitset.BitSet
	// writes holds those of batches, and checks the latest of each batch.
	writes map[measurement.BatchID][]control.Write
	checks map[measurement.BatchID]control.Check
	demand measurement.ChannelDemand
}

func newScript(t *testing.T) *script {
	origin := time.Unix(1000, 0)
	calibration := &measurement.Calibration{Budget: 10, Ready: true, ShortestExpiry: time.Minute, LongestExpiry: time.Minute}
	for peer := range measurement.PeerIndex(peerCount) {
		rules := measurement.PeerRules{FloodLimit: 10, ReplaceBumpPercent: 10, ChannelExpiry: time.Minute}
		calibration.Peers = append(calibration.Peers, measurement.PeerCalibration{Peer: peer, Rules: rules})
	}
	s := &script{t: t, origin: origin, now: origin, writes: map[measurement.BatchID][]control.Write{}, checks: map[measurement.BatchID]control.Check{}}
	s.demand.PrefersExclusive = true
	s.config = Config{
		Sweep: measurement.Sweep{ID: 1, Settings: measurement.Settings{
			Rules: gossip.Rules{FloodLimit: 10, ReplaceBumpPercent: 10}, Budget: 10, AbsenceHorizon: timing.AbsenceHorizon, ExclusiveChannels: true,
		}},
		Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)), State: map[string][]byte{}, Anchor: clock.Anchor{Local: origin, Cluster: origin},
		RosterChanges: []measurement.RosterChange{{Joined: make([]gossip.DirectoryEntry, peerCount)}}, Calibrations: []*measurement.Calibration{calibration},
	}
	var err error
	s.config.State[state.CalibrationKey], err = codec.Marshal(calibrate.State{
		Sweep: 1, PresencePeriod: math.MaxInt32, Truncation: calibrate.TruncationState{Frames: [2]measurement.BatchID{1, 1}},
	})
	require.NoError(t, err)
	s.changeLeader()
	s.advanceTime(2 * time.Second)
	return s
}

func (s *script) changeLeader() {
	s.config.Fleet, s.config.PredecessorStoppedAt, s.updates = fleet.NewFleet(1, s.origin), s.now, map[string][]*control.Update{}
	for incarnation, name := range []string{"p0", "p1"} {
		require.NoError(s.t, s.config.Fleet.OpenSession(control.Hello{Name: name, Incarnation: uint64(1 + incarnation)}, s.now))
	}
	var err error
	s.Executor, err = New(s.config, s.now)
	require.NoError(s.t, err)
}

func (s *script) advanceTime(duration time.Duration) {
	for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(5 * timing.LeaderTick) {
		reading := s.now.Sub(s.origin)
		for _, prober := range s.fleet.Probers {
			s.fleet.HandleHeartbeat(prober.Name, &control.Heartbeat{
				Time: reading, CommandSentAt: reading, CommandReceivedAt: reading, Sweep: s.sweep.ID,
				Usable: bitset.New(peerCount).SetAll().Difference(&s.disconnected), Updates: s.updates[prober.Name],
			}, s.now)
		}
		clear(s.updates)
		s.Step(s.now)
		changes, err := s.TakeStateChanges()
		require.NoError(s.t, err)
		maps.Copy(s.config.State, changes)
		maps.DeleteFunc(s.config.State, func(_ string, value []byte) bool { return value == nil })
		for name, command := range s.fleet.TakeCommands(s.now) {
			for _, granted := range command.Grants {
				s.answerGrant(name, granted)
			}
			for _, check := range command.Checks {
				s.checks[check.Batch] = check
			}
		}
	}
}

func (s *script) answerGrant(name string, granted *control.Grant) {
	at := max(granted.NotBefore, s.now.Sub(s.origin))
	report := func(kind control.UpdateKind, peer uint) {
		if !s.disconnected.Test(peer) && !s.unanswering.Test(peer) && (kind == control.UpdateAnswered || !s.ignoring.Test(peer)) {
			s.updates[name] = append(s.updates[name], &control.Update{
				Kind: kind, Batch: granted.Batch, Grant: granted.ID, Peers: []measurement.PeerIndex{measurement.PeerIndex(peer)},
				Answers: []control.Answer{{Held: math.MaxUint64}}, FirstAt: at, At: at,
			})
		}
	}
	s.writes[granted.Batch] = append(s.writes[granted.Batch], granted.Writes...)
	for _, write := range granted.Writes {
		if report(control.UpdateAnswered, uint(write.Peer)); write.Layers != 0 {
			report(control.UpdateStaged, uint(write.Peer))
		}
		for peer := uint(0); write.Release && peer < peerCount; peer++ {
			report(control.UpdateReleased, peer)
		}
	}
}

// addBatch waits for a plan request, and answers it with layerCount layers. Peer 0 is a sink in the first.
func (s *script) addBatch(layerCount int) *batch {
	for range 2000 {
		if request := s.GetPlanRequest(s.demand, s.now); request != nil {
			layers := make([]measurement.Layer, layerCount)
			layers[0].Sinks = []measurement.PeerIndex{0}
			require.NoError(s.t, request.SetPlan(measurement.Plan{Layers: layers}))
			require.Nil(s.t, s.AddPlan(request, s.now))
			return s.findBatch(request.Batch)
		}
		s.advanceTime(timing.LeaderTick)
	}
	require.FailNow(s.t, "no plan was requested")
	return nil
}

func (s *script) runBatch() *batch {
	b := s.addBatch(1)
	s.advanceTime(2 * time.Second)
	return b
}

// awaitExclusiveChannels runs enough open batches to fill the pool, and lets them expire.
func (s *script) awaitExclusiveChannels() {
	for s.needsChannel(s.now) {
		s.runBatch()
	}
	s.advanceTime(time.Minute + timing.AbsenceHorizon + time.Second)
}

func (s *script) hasInjected(b *batch, peer measurement.PeerIndex) bool {
	return slices.ContainsFunc(s.writes[b.Batch.ID], func(write control.Write) bool { return write.Release && write.Peer == peer })
}

// queueFrame queues a frame of length new channels.
func (s *script) queueFrame(length int, now time.Time) *batch {
	return s.findBatch(s.sourceBase.QueueFrame(source.KindCanarySeed, s.sourceBase.AllocateKeys(length), now).Batch.ID)
}
