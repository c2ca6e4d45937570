package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func getError[T any](_ T, err error) error { return err }

func TestMissingRecordsAreNotFound(t *testing.T) {
	store, writer := startArchive(t)
	ctx := t.Context()
	errs := []error{
		getError(store.GetSweep(ctx, 1)), getError(store.GetLatestSweep(ctx)),
		getError(store.GetLatestManifest(ctx)), getError(store.ReadSnapshot(ctx, 1)),
		getError(store.GetObservation(ctx, "1-1-p0")), getError(store.GetObservation(ctx, "malformed")),
		writer.UpdateSweep(ctx, measurement.Sweep{ID: 1}),
	}
	for _, err := range store.ReadEvents(ctx, 1, 0) {
		errs = append(errs, err)
	}
	require.Len(t, errs, 8)
	for _, err := range errs {
		require.ErrorIs(t, err, ErrNotFound)
	}
}

func TestFirstObservationKeepsItsIDAndConflictingOnesGetOthers(t *testing.T) {
	store, writer := startArchive(t)
	first, second := newResult(1, 1, 1, 5).Observations[0], newResult(1, 1, 1, 9).Observations[0]
	third := newResult(1, 1, 1, 2).Observations[0]
	for range 2 { // a prober submits again if an acknowledgement is lost
		require.NoError(t, writer.SaveObservation(t.Context(), first))
		for index, conflicting := range []*measurement.Observation{second, third} {
			require.ErrorIs(t, writer.SaveObservation(t.Context(), conflicting), ErrObservationConflict)
			id, err := writer.SaveConflictingObservation(t.Context(), conflicting)
			require.NoError(t, err)
			require.EqualValues(t, []string{"1-1-p-0~2", "1-1-p-0~3"}[index], id)
		}
	}
	for id, expected := range map[measurement.ObservationID]*measurement.Observation{"1-1-p-0": first, "1-1-p-0~2": second, "1-1-p-0~3": third} {
		saved, err := store.GetObservation(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, expected, saved)
	}
}

func TestConcurrentWritersGetDistinctNumbers(t *testing.T) {
	const writerCount = 12
	store, writer := startArchive(t)
	shared := createSweep(t, writer)
	var group errgroup.Group
	var expected []measurement.Event
	for index := range writerCount {
		event := measurement.Event{Instant: new(makeTime(index))}
		expected = append(expected, event)
		group.Go(func() error { return writer.AppendEvent(t.Context(), shared.ID, event) })
		group.Go(func() error {
			sweep, err := writer.CreateSweep(t.Context(), shared)
			if err != nil {
				return err
			}
			return getError(writer.Publish(t.Context(), sweep, snapshottest.NewRandom(4, 3, 1)))
		})
	}
	require.NoError(t, group.Wait())
	require.ElementsMatch(t, expected, collectEvents(t, store, shared.ID))
	manifests, _, err := store.ListManifests(t.Context(), Page{})
	require.NoError(t, err)
	require.Len(t, manifests, writerCount)
	for index, manifest := range manifests {
		sweep, err := store.GetSweep(t.Context(), manifest.Sweep)
		require.NoError(t, err)
		require.Equal(t, uint64(index+1), sweep.Snapshot)
		require.Equal(t, sweep.ID, readSnapshot(t, store, sweep.Snapshot).Sweep)
	}
}

func TestPublishedSweepIsImmutable(t *testing.T) {
	store, writer := startArchive(t)
	sweep, content := createSweep(t, writer), snapshottest.NewRandom(2000, 12_000, 1)
	manifest, err := writer.Publish(t.Context(), sweep, content)
	require.NoError(t, err)
	require.Greater(t, manifest.Size, int64(2*chunkBytes))

	require.ErrorIs(t, getError(writer.Publish(t.Context(), sweep, snapshottest.NewRandom(4, 3, 2))), ErrSweepEnded)
	require.ErrorIs(t, writer.UpdateSweep(t.Context(), sweep), ErrSweepEnded)
	require.ErrorIs(t, writer.AppendEvent(t.Context(), sweep.ID, measurement.Event{Instant: new(makeTime(1))}), ErrSweepEnded)
	expected, err := snapshot.Encode(content)
	require.NoError(t, err)
	document, err := store.ReadSnapshot(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, expected, document)
}

func TestIncompleteSnapshotIsNotReturned(t *testing.T) {
	store, writer := startArchive(t)
	manifest := publishSweep(t, writer)
	require.NoError(t, writer.commitTransaction(t.Context(), new(replica.Transaction).DeletePrefix(prefixChunk)))
	require.ErrorContains(t, getError(store.ReadSnapshot(t.Context(), 1)), "expected "+manifest.SHA256)
}

func TestLaterRecordVersionIsRefused(t *testing.T) {
	require.ErrorIs(t, getError(decodeRecord[leaderRecord]([]byte{splitRecordVersion + 1})), replica.ErrUnsupportedFormat)
}

func TestStateOutlastsTermButWriterAndLeaderURLDoNot(t *testing.T) {
	cluster := replicatest.NewCluster(t, 1).Start()
	store, deposed := awaitWriter(cluster)
	require.NoError(t, deposed.SaveState(t.Context(), map[string][]byte{"kept": {1}, "deleted": {2}}))
	require.NoError(t, deposed.SaveState(t.Context(), map[string][]byte{"empty": {}, "deleted": nil}))
	require.NoError(t, deposed.SetLeaderURL(t.Context(), "http://c0.invalid"))
	require.Equal(t, "http://c0.invalid", store.GetLeaderURL())

	cluster.Members[0].Crash()
	store, _ = awaitWriter(cluster.Start())
	deposed.archive = store
	require.ErrorIs(t, deposed.SaveState(t.Context(), map[string][]byte{"kept": {3}}), ErrUnavailable)
	require.Empty(t, store.GetLeaderURL())
	state, err := store.LoadState(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"kept": {1}, "empty": {}}, state)
}

func TestPruneKeepsCitedRecentAndRunningData(t *testing.T) {
	store, writer := startArchive(t)
	published := publishSweep(t, writer)
	old, recent, running := createSweep(t, writer), createSweep(t, writer), createSweep(t, writer)
	for _, sweep := range []measurement.Sweep{old, recent, running} {
		saveResult(t, writer, newResult(sweep.ID, 1, 1, 1))
	}
	orphanKey := makeKey(makeSweepPrefix(prefixChunk, old.ID), uint64(0))
	require.NoError(t, writer.commitRecord(t.Context(), new(replica.Transaction), orphanKey, "orphan"))
	old.Outcome, old.EndedAt = measurement.OutcomeRefused, makeTime(1)
	recent.Outcome, recent.EndedAt = measurement.OutcomeCancelled, makeTime(0).AddDate(100, 0, 0)
	require.NoError(t, writer.UpdateSweep(t.Context(), old))
	require.NoError(t, writer.UpdateSweep(t.Context(), recent))

	require.NoError(t, writer.Prune(t.Context(), running.ID, recent.EndedAt))
	requirePublished(t, store, published)
	require.Len(t, collectEvents(t, store, recent.ID), 1)
	require.Len(t, collectEvents(t, store, running.ID), 1)
	require.Empty(t, collectEvents(t, store, old.ID))
	require.ErrorIs(t, getError(store.GetObservation(t.Context(), newResult(old.ID, 1, 1, 1).Batch.Observations[0])), ErrNotFound)
	require.ErrorIs(t, getError(getLocalRecord[string](store, orphanKey)), ErrNotFound)
}

func TestLastMapStaysReadableWithoutQuorum(t *testing.T) {
	t.Parallel()
	backup, manifest := createBackup(t)
	cluster := restoreCluster(t, 3, backup)
	for _, member := range cluster.Members {
		member.Stop()
	}
	cluster.Members[2].Start()
	store := New(cluster.Members[2].GetNode())
	requirePublished(t, store, manifest)
	_, err := store.GetLatestManifest(t.Context())
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorContains(t, err, "snapshot 1 is the highest on this member")
}
