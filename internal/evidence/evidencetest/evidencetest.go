// Package evidencetest produces small snapshots that follow from their events.
package evidencetest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/snapshot"
)

const (
	batchPeriod   = 10 * time.Second
	maxBatchCount = 1000
)

// Sweep is a finished sweep.
type Sweep struct {
	Record   measurement.Sweep
	Events   []measurement.Event
	Snapshot *snapshot.Snapshot
}

// EncodeEvents yields the encoding of each of the sweep's events.
func (s *Sweep) EncodeEvents(yield func([]byte, error) bool) {
	for _, event := range s.Events {
		if !yield(codec.Marshal(event)) {
			return
		}
	}
}

// RunSweep runs the real sweep engine on a network in which peers 0 and 1 are
// linked, peers 2 and 3, and so on. No marker travels further than one link, so
// the observations need no emulator.
func RunSweep(t testing.TB, id measurement.SweepID, peerIDs ...string) *Sweep {
	t.Helper()
	now := time.Date(2027, time.January, int(id), 0, 0, 0, 0, time.UTC)
	s := &Sweep{Record: measurement.Sweep{ID: id, StartedAt: now, Outcome: measurement.OutcomeRunning, Settings: newSettings()}}
	engine, err := leader.NewSweepEngine(s.Record, nil, 1)
	require.NoError(t, err)
	applyEvent := func(event measurement.Event) {
		engine.Apply(event)
		s.Events = append(s.Events, event)
		now = now.Add(batchPeriod)
	}
	applyEvent(measurement.Event{Roster: newRoster(peerIDs, now)})
	calibration := &measurement.Calibration{At: now}
	for peer := range measurement.PeerIndex(len(peerIDs)) {
		calibration.Peers = append(calibration.Peers, measurement.PeerCalibration{Peer: peer, Rules: measurement.PeerRules{ReplaceBumpPercent: 10}})
	}
	applyEvent(measurement.Event{Calibration: calibration})
	previous := &measurement.Result{}
	for batchID := measurement.BatchID(1); engine.GetReady().Stage != measurement.StagePublish; batchID++ {
		require.Less(t, int(batchID), maxBatchCount, "the sweep does not end")
		if engine.GetReady().Stage == measurement.StageInstant {
			applyEvent(measurement.Event{Instant: new(now)})
		} else if plan, exists := engine.PlanBatch(measurement.Constraints{Batch: batchID, Shape: measurement.Shape{LayerCount: 5, SinkRoleLimit: 1}}); exists {
			batch := &measurement.Batch{Plan: plan, ID: batchID, Sweep: id, PeerCount: len(peerIDs), ReleasedAt: now, CheckedAt: now.Add(batchPeriod / 2)}
			previous = executeBatch(batch, previous)
			applyEvent(measurement.Event{Result: previous})
		}
	}
	s.Snapshot, err = engine.BuildSnapshot(now)
	require.NoError(t, err)
	return s
}

func newSettings() measurement.Settings {
	return measurement.Settings{
		Rules:  gossip.Rules{FloodLimit: 10, ReplaceBumpPercent: 10},
		Budget: 10, MaxLinkDelay: 3 * time.Second, MaxFalseLinks: 1, MaxWindow: 6 * time.Hour, Calibrated: true, AbsenceHorizon: batchPeriod,
	}
}

func newRoster(peerIDs []string, at time.Time) *measurement.RosterChange {
	change := &measurement.RosterChange{At: at}
	for _, id := range peerIDs {
		change.Joined = append(change.Joined, gossip.DirectoryEntry{ID: id, Region: "europe"})
	}
	return change
}

// executeBatch also confirms the absences of previous, which may be empty.
func executeBatch(batch *measurement.Batch, previous *measurement.Result) *measurement.Result {
	result := &measurement.Result{Batch: batch}
	for _, prober := range []string{"p0", "p1"} {
		observation := &measurement.Observation{Sweep: batch.Sweep, Batch: batch.ID, Prober: prober, EpochTime: batch.ReleasedAt}
		for peer := range measurement.PeerIndex(batch.PeerCount) {
			observePeer(observation, batch.Layers, peer)
		}
		result.Observations = append(result.Observations, observation)
		batch.Observations = append(batch.Observations, observation.ID())
	}
	if previous.Batch != nil {
		horizon := measurement.HorizonRecord{Batch: previous.Batch.ID}
		for _, record := range previous.Observations[0].Peers {
			horizon.Peers, horizon.Held = append(horizon.Peers, record.Peer), append(horizon.Held, record.Held)
		}
		batch.HorizonBatches, result.Observations[0].Horizons = []measurement.BatchID{horizon.Batch}, []measurement.HorizonRecord{horizon}
	}
	return result
}

func observePeer(observation *measurement.Observation, layers []measurement.Layer, peer measurement.PeerIndex) {
	allLayers := measurement.LayerMask(1<<len(layers) - 1)
	record := measurement.PeerRecord{Peer: peer, EchoAt: 20_000, Echoed: allLayers, Held: allLayers, RoundTrip: 20_000}
	for index, layer := range layers {
		if neighbor := peer ^ 1; slices.Contains(layer.Sinks, peer) && slices.Contains(layer.Sources, neighbor) {
			record.Held &^= 1 << index
			observation.Hits = append(observation.Hits, measurement.Hit{Peer: peer, Source: neighbor, Layer: uint8(index), At: 60_000, BeforeCheck: true})
		}
	}
	observation.Peers = append(observation.Peers, record)
}
