package leader

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/memory"
	"gossipmap/internal/sweep/sweeptest"
	"gossipmap/internal/verify"
	"gossipmap/snapshot"
)

var errInjected = errors.New("injected read error")

// faultyReader ends a tenth of the reads of events with errInjected.
type faultyReader struct {
	Store
	random *rand.Rand
}

func (r faultyReader) ReadEvents(ctx context.Context, id measurement.SweepID, skippedCount int) iter.Seq2[measurement.Event, error] {
	return func(yield func(measurement.Event, error) bool) {
		for event, err := range r.Store.ReadEvents(ctx, id, skippedCount) {
			if r.random.IntN(10) == 0 {
				event, err = measurement.Event{}, errInjected
			}
			if !yield(event, err) {
				return
			}
		}
	}
}

// followerFixture saves sweeps, while replay follows them at random moments.
type followerFixture struct {
	faultyReader
	t      *testing.T
	config Config
	replay *Replay
}

func (f *followerFixture) followSweep() {
	err := f.replay.FollowSweep(f.t.Context(), &f.config, f.faultyReader)
	require.True(f.t, err == nil || errors.Is(err, errInjected), "unexpected error: %v", err)
}

// saveSweep saves a sweep of a new network, and returns its record, which is still running.
func (f *followerFixture) saveSweep(hasAlarm bool) measurement.Sweep {
	ctx, record := f.t.Context(), sweeptest.NewRecord()
	record.Outcome, record.ProofRulesVersion = measurement.OutcomeRunning, verify.RulesVersion
	record.StartedAt = record.StartedAt.Add(time.Duration(f.random.Int64N(int64(time.Hour))))
	record.Settings.Canaries, record.Settings.ReusedChannels = true, !hasAlarm
	record, err := f.CreateSweep(ctx, record)
	require.NoError(f.t, err)
	network := sweeptest.NewRandomNetwork(30, 80, f.random.Uint64())
	if hasAlarm {
		network.AddPeer(sweeptest.Peer{Hidden: true, KeepsChannels: true}, 5*time.Millisecond, 1, 6, 11, 16, 21, 26)
	}
	run, err := sweeptest.NewRun(network, record, nil, f.random.Uint64())
	require.NoError(f.t, err)
	_, err = run.FinishSweep()
	require.NoError(f.t, err)
	for _, event := range run.Events {
		require.NoError(f.t, f.AppendEvent(ctx, record.ID, event))
		if record.PeakProbesInFlight++; event.Alarm != nil {
			record.AlarmAt = event.Alarm.At
		}
		require.NoError(f.t, f.UpdateSweep(ctx, record))
		if f.random.IntN(3) == 0 {
			f.followSweep()
		}
	}
	require.Equal(f.t, hasAlarm, !record.AlarmAt.IsZero())
	return record
}

func buildReplayedMap(t *testing.T, replay *Replay, record measurement.Sweep, store Store) *snapshot.Snapshot {
	require.NoError(t, replay.applyNewEvents(t.Context(), record, store))
	built, err := replay.engine.BuildSnapshot(record.StartedAt)
	require.NoError(t, err)
	require.NotEmpty(t, built.Links)
	return built
}

func TestFollowedSweepEqualsColdReplay(t *testing.T) {
	for name, test := range map[string]struct {
		// precedeSweep runs before the sweep that is compared.
		precedeSweep func(*followerFixture)
		hasAlarm     bool
	}{
		"first sweep": {precedeSweep: func(*followerFixture) {}},
		"alarm":       {precedeSweep: func(*followerFixture) {}, hasAlarm: true},
		"after a refused sweep": {precedeSweep: func(f *followerFixture) {
			record := f.saveSweep(false)
			record.Outcome = measurement.OutcomeRefused
			require.NoError(f.t, f.UpdateSweep(f.t.Context(), record))
			f.followSweep()
			require.Nil(f.t, f.replay.engine, "the engine is freed")
		}},
		"after a sweep whose end was missed": {precedeSweep: func(f *followerFixture) { f.saveSweep(false) }},
		"after a restore that reuses the ID": {precedeSweep: func(f *followerFixture) {
			f.saveSweep(false)
			f.Store = memory.NewStore()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				logger := slog.New(slog.DiscardHandler)
				f := &followerFixture{faultyReader: faultyReader{memory.NewStore(), rand.New(rand.NewPCG(seed, 1))}, t: t, replay: NewReplay(NewSweepEngine, seed, logger)}
				test.precedeSweep(f)
				record, cold := f.saveSweep(test.hasAlarm), NewReplay(NewSweepEngine, seed+100, logger)
				require.Equal(t, buildReplayedMap(t, cold, record, f.Store), buildReplayedMap(t, f.replay, record, f.Store), "seed %d", seed)
				require.Equal(t, cold.config, f.replay.config, "seed %d", seed)
				require.Greater(t, f.replay.followedEventCount, cold.eventCount/2, "seed %d", seed)
			}
		})
	}
}

func TestNewLeaderContinuesWithTheEngineOfItsReplay(t *testing.T) {
	s := newScript(t)
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	s.advanceTime(2 * time.Second)
	replay := NewReplay(NewSweepEngine, 1, s.runtime.Logger)
	require.NoError(t, replay.FollowSweep(t.Context(), &s.config, s.runtime.Store))
	followedEngine := replay.engine
	require.NotNil(t, followedEngine)
	s.runtime.Replay = replay
	s.changeLeader()
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(2 * time.Second)
	require.Equal(t, sweepMeasuring, s.run.state)
	require.Same(t, followedEngine.GetSupervisor(), s.run.engine.GetSupervisor())
	require.Len(t, s.run.roster.Peers, 2)
}

func TestFollowerAppliesNoEventOfAnotherRelease(t *testing.T) {
	store, record := memory.NewStore(), sweeptest.NewRecord()
	record.Outcome, record.ProofRulesVersion = measurement.OutcomeRunning, verify.RulesVersion+1
	_, err := store.CreateSweep(t.Context(), record)
	require.NoError(t, err)
	replay := NewReplay(NewSweepEngine, 1, slog.New(slog.DiscardHandler))
	require.NoError(t, replay.FollowSweep(t.Context(), new(Config), store))
	require.Nil(t, replay.engine)
}

func TestExecutorRunsDuringTheFirstSurvey(t *testing.T) {
	s := newScript(t)
	s.connectProbers(0, "p0", "p1")
	s.requestSweep()
	s.advanceTime(2 * time.Second)
	var survey *Job
	startJob := s.runtime.StartJob
	s.runtime.StartJob = func(job *Job) {
		if job.Kind == JobSurvey {
			survey = job
		} else {
			startJob(job)
		}
	}
	s.changeLeader()
	s.connectProbers(0, "p0", "p1")
	s.advanceTime(2 * time.Second)
	require.Equal(t, sweepMeasuring, s.run.state)
	require.Nil(t, s.GetCluster(s.now).Sweep.Progress)
	startJob(survey)
	s.advanceTime(time.Second)
	require.Equal(t, 2, s.GetCluster(s.now).Sweep.Progress.PeerCount)
}
