package leader

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/serve/status"
	"gossipmap/internal/storage/memory"
	"gossipmap/snapshot"
)

type manifestStore struct {
	Store
	manifests []snapshot.Manifest
}

func (s *manifestStore) ListManifests(context.Context) ([]snapshot.Manifest, error) {
	return s.manifests, nil
}

func (s *manifestStore) GetLatestManifest(context.Context) (snapshot.Manifest, error) {
	return s.manifests[len(s.manifests)-1], nil
}

func TestWithdrawnMapIsNoBaselineOfThePeerCount(t *testing.T) {
	store, now := &manifestStore{Store: memory.NewStore()}, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	var latest *snapshot.Snapshot
	publishMap := func(peerCount int, grade snapshot.Grade) {
		now, latest = now.Add(time.Hour), &snapshot.Snapshot{}
		latest.Window.End, latest.Quality.Grade = snapshot.NewTime(now), grade
		for index := range peerCount {
			latest.Peers = append(latest.Peers, snapshot.Peer{ID: fmt.Sprint(index), Status: snapshot.StatusMeasured})
		}
		store.manifests = append(store.manifests, snapshot.NewManifest(latest, 0, [32]byte{}))
	}
	loadBaseline := func() int {
		var poller directoryPoller
		saved, err := store.LoadState(t.Context())
		require.NoError(t, err)
		require.NoError(t, poller.loadHistory(t.Context(), store, saved, latest))
		return poller.history.GetBaseline(&measurement.Sweep{StartedAt: now})
	}
	publishMap(10, snapshot.GradeGood)
	require.Equal(t, 10, loadBaseline())
	publishMap(100, snapshot.GradeGood)
	require.Equal(t, 100, loadBaseline())
	publishMap(11, snapshot.GradeDegraded)
	require.Equal(t, 100, loadBaseline())

	store.manifests[1].Withdrawal.Reason = "wrong directory"
	require.Equal(t, 10, loadBaseline())
	store.manifests[0].Withdrawal.Reason = "wrong directory"
	require.Zero(t, loadBaseline())
}

func TestKnownBugMapWithdrawnDuringASweepRemainsItsBaseline(t *testing.T) {
	s := newScript(t)
	previous := &snapshot.Snapshot{Peers: []snapshot.Peer{{ID: "a", Status: snapshot.StatusMeasured}}}
	previous.Window.End, previous.Provenance = snapshot.NewTime(s.now), s.config.Provenance
	s.addHistory(measurement.Sweep{})
	manifest, err := s.runtime.Store.Publish(t.Context(), measurement.Sweep{ID: 1, Outcome: measurement.OutcomePublished}, previous)
	require.NoError(t, err)
	store := &manifestStore{s.runtime.Store, []snapshot.Manifest{manifest}}
	s.runtime.Store = store
	s.changeLeader()
	s.connectProbers(0, "p0", "p1")
	s.StartSweep(status.SweepRequest{ColdStart: true}, s.now, func(measurement.Sweep, error) {})
	s.advanceTime(5 * time.Second)
	store.manifests[0].Withdrawal.Reason = "wrong directory"
	s.advanceTime(30 * time.Second)
	count := s.run.roster.Summary.BaselinePeerCount
	knownbug.RequireSymptom(t, "map-31", count == 1, "the baseline has %d peers", count)
}
