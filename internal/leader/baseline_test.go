package leader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/memory"
	"gossipmap/internal/sweep"
	"gossipmap/snapshot"
)

type manifestStore struct {
	Store
	manifests []snapshot.Manifest
}

func (s *manifestStore) ListManifests(context.Context) ([]snapshot.Manifest, error) {
	return s.manifests, nil
}

func (s *manifestStore) ListWithdrawnManifests(context.Context) ([]snapshot.Manifest, error) {
	return slices.DeleteFunc(slices.Clone(s.manifests), func(m snapshot.Manifest) bool { return m.Withdrawal.Reason == "" }), nil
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

// summaryEngine finishes once isFinished is set, and records the summary that would grade its map.
type summaryEngine struct {
	Engine
	isFinished    bool
	roster        measurement.Roster
	gradedSummary *measurement.DirectorySummary
}

func (e *summaryEngine) Apply(event measurement.Event) {
	if e.Engine.Apply(event); event.Roster != nil {
		e.roster.Apply(*event.Roster)
	}
}

func (e *summaryEngine) GetReady() sweep.Ready {
	ready := e.Engine.GetReady()
	if e.isFinished {
		ready.Stage = measurement.StagePublish
	}
	return ready
}

func (e *summaryEngine) BuildSnapshot(time.Time) (*snapshot.Snapshot, error) {
	e.gradedSummary = e.roster.Summary
	return nil, errors.New("no peer was measured")
}

func TestMapWithdrawnDuringASweepIsNotItsBaseline(t *testing.T) {
	s, engine := newScript(t), &summaryEngine{}
	s.runtime.NewEngine = func(record measurement.Sweep, previous *snapshot.Snapshot, seed uint64) (_ Engine, err error) {
		engine.Engine, err = NewSweepEngine(record, previous, seed)
		return engine, err
	}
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
	require.Equal(t, 1, engine.roster.Summary.BaselinePeerCount)
	store.manifests[0].Withdrawal.Reason, engine.isFinished = "wrong directory", true
	s.run.view.stage = measurement.StagePublish
	s.advanceTime(30 * time.Second)
	require.Equal(t, &measurement.DirectorySummary{}, engine.gradedSummary)
}

// client-51
func TestOptOutCountOmitsThePeersThatTheSweepKeeps(t *testing.T) {
	s := newScript(t)
	entries, listedCount := []gossip.DirectoryEntry{{ID: "a"}, {ID: "b"}, {ID: "c"}, {ID: "d"}}, 3
	s.runtime.OpenDirectory = func() DirectoryReader {
		return func(context.Context) (*gossip.Directory, error) {
			omissions := gossip.DirectoryOmissions{OptOutCount: len(entries) - listedCount}
			return &gossip.Directory{Peers: entries[:listedCount], OptedOut: entries[listedCount:], Omissions: omissions}, nil
		}
	}
	s.changeLeader()
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	s.advanceTime(5 * time.Second)
	require.Equal(t, 1, s.run.roster.Summary.OptOutCount)

	listedCount = 2
	s.changeLeader()
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(15 * time.Second)
	require.Equal(t, 2, s.run.directory.omissions.OptOutCount)
	require.Len(t, s.run.roster.Peers, 3)
	require.Equal(t, 1, s.run.roster.Summary.OptOutCount)
}
