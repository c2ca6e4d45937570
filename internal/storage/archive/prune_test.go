package archive

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/evidence"
	"gossipmap/internal/evidence/evidencetest"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
)

var distantFuture = makeTime(0).AddDate(100, 0, 0)

func runFirstSweep(t testing.TB) *evidencetest.Sweep {
	return evidencetest.RunSweep(t, 1, "a", "b", "c", "d", "e", "f")
}

// publishVerifiableSweep stores the result of runFirstSweep.
func publishVerifiableSweep(t testing.TB, writer *Writer, sweep *evidencetest.Sweep) snapshot.Manifest {
	record, err := writer.CreateSweep(t.Context(), sweep.Record)
	require.NoError(t, err)
	for _, event := range sweep.Events {
		if event.Result != nil {
			saveResult(t, writer, event.Result)
		} else {
			require.NoError(t, writer.AppendEvent(t.Context(), record.ID, event))
		}
	}
	manifest, err := writer.Publish(t.Context(), record, sweep.Snapshot)
	require.NoError(t, err)
	return manifest
}

func countKeys(t testing.TB, store *Archive, prefixes ...string) (count int) {
	for _, prefix := range prefixes {
		require.NoError(t, store.node.ScanPrefix(prefix, func(string, []byte) error {
			count++
			return nil
		}))
	}
	return count
}

// requireVerifiable requires that snapshot 1 verifies and that each cited observation has its hit. It returns the evidence archive.
func requireVerifiable(t testing.TB, store *Archive) []byte {
	t.Helper()
	manifest, _, err := store.GetManifest(t.Context(), 1)
	require.NoError(t, err)
	document, err := store.ReadSnapshot(t.Context(), 1)
	require.NoError(t, err)
	var download bytes.Buffer
	require.NoError(t, evidence.WriteArchive(&download, manifest, document, store.ReadEncodedEvents(t.Context(), manifest.Sweep)))
	report, err := evidence.VerifyArchive(bytes.NewReader(download.Bytes()))
	require.NoError(t, err)
	require.True(t, report.Verified, report.Reason)
	links := readSnapshot(t, store, 1).Links
	require.NotEmpty(t, links)
	for _, link := range links {
		for _, cited := range link.Evidence {
			observation, err := store.GetKeptObservation(t.Context(), cited.ObservationID)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(observation.Hits, func(hit measurement.Hit) bool {
				return int(hit.Layer) == cited.Layer && snapshot.NewTime(observation.EpochTime.Add(hit.At.Duration())) == cited.ObservedAt
			}), cited.ObservationID)
		}
	}
	return download.Bytes()
}

func getFirstObservation(sweep *evidencetest.Sweep) *measurement.Observation {
	return sweep.Events[slices.IndexFunc(sweep.Events, func(event measurement.Event) bool { return event.Result != nil })].Result.Observations[0]
}

func TestPruneLeavesAMapItsEvidence(t *testing.T) {
	t.Parallel()
	store, writer := startArchive(t)
	sweep := runFirstSweep(t)
	manifest, first := publishVerifiableSweep(t, writer, sweep), getFirstObservation(sweep)
	expectedArchive, wholeCount := requireVerifiable(t, store), countKeys(t, store, expiringPrefixes...)

	require.NoError(t, writer.Prune(t.Context(), 0, distantFuture))
	require.NoError(t, writer.Prune(t.Context(), 1, manifest.Window.End.Time()))
	require.Equal(t, wholeCount, countKeys(t, store, expiringPrefixes...), "both clocks must show the end of the retention period")
	kept, err := store.GetKeptObservation(t.Context(), first.ID())
	require.NoError(t, err)
	require.Equal(t, first, kept)

	require.NoError(t, writer.Prune(t.Context(), 1, distantFuture))
	require.Zero(t, countKeys(t, store, expiringPrefixes...))
	require.Equal(t, expectedArchive, requireVerifiable(t, store))
	kept, err = store.GetKeptObservation(t.Context(), first.ID())
	require.NoError(t, err)
	require.True(t, kept.IsReduced)
	require.ErrorIs(t, getError(store.GetKeptObservation(t.Context(), first.ID()+"x")), ErrNotFound)

	other := *first
	other.Hits = nil
	require.ErrorIs(t, writer.SaveObservation(t.Context(), &other), ErrObservationConflict, "the ID is still in use")
}

func TestPruneKeepsTheObservationsOfAMapThatDoesNotVerify(t *testing.T) {
	t.Parallel()
	evidenceKey := makeKey(makeSweepPrefix(prefixEvidence, 1), uint64(3))
	otherEvent, err := encodeRecord(measurement.Event{Stage: &measurement.StageChange{}})
	require.NoError(t, err)
	for name, damage := range map[string]*replica.Transaction{
		"missing record":      new(replica.Transaction).Delete(evidenceKey),
		"changed record":      new(replica.Transaction).Put(evidenceKey, otherEvent),
		"no evidence records": new(replica.Transaction).DeletePrefix(prefixEvidence),
		"unsupported link":    nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, writer := startArchive(t)
			sweep := runFirstSweep(t)
			if damage == nil {
				sweep.Snapshot.Links[0].Evidence[0].ObservedAt++
			}
			publishVerifiableSweep(t, writer, sweep)
			if damage != nil {
				require.NoError(t, writer.commitTransaction(t.Context(), damage))
			}
			wholeCount := countKeys(t, store, expiringPrefixes...)
			require.NoError(t, writer.Prune(t.Context(), 1, distantFuture))
			require.Equal(t, wholeCount, countKeys(t, store, expiringPrefixes...))
		})
	}
}

// interruptingContext is cancelled once isCancelled returns true.
type interruptingContext struct {
	context.Context
	isCancelled func() bool
}

func (c interruptingContext) Err() error {
	if c.isCancelled() {
		return context.Canceled
	}
	return nil
}

func TestPruneContinuesAfterAPowerLossAtEachDeletion(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 1).Start()
	store, writer := awaitWriter(cluster)
	publishVerifiableSweep(t, writer, runFirstSweep(t))
	expectedArchive, refused := requireVerifiable(t, store), createSweep(t, writer)
	evidenceCount := countKeys(t, store, prefixEvidence, prefixEvidenceBatch)
	saveResult(t, writer, newResult(refused.ID, 1, 2, 1))
	refused.Outcome = measurement.OutcomeRefused
	require.NoError(t, writer.UpdateSweep(t.Context(), refused))
	crashCount := 0
	for ; countKeys(t, store, expiringPrefixes...) > 0; crashCount++ {
		keyCount := countKeys(t, store, "")
		err := writer.Prune(interruptingContext{t.Context(), func() bool { return countKeys(t, store, "") < keyCount }}, refused.ID, distantFuture)
		require.True(t, err == nil || errors.Is(err, context.Canceled), err)
		cluster.Members[0].Crash()
		store, writer = awaitWriter(cluster.Start())
		require.Less(t, countKeys(t, store, ""), keyCount)
		require.Equal(t, expectedArchive, requireVerifiable(t, store))
	}
	require.Greater(t, crashCount, 8)
	require.Equal(t, evidenceCount, countKeys(t, store, prefixEvidence, prefixEvidenceBatch), "the refused sweep has none left")
}

func TestEventWithAnUnsavedObservationIsRefused(t *testing.T) {
	t.Parallel()
	store, writer := startArchive(t)
	result := newResult(createSweep(t, writer).ID, 1, 2, 1)
	require.NoError(t, writer.SaveObservation(t.Context(), result.Observations[0]))
	require.ErrorIs(t, writer.AppendEvent(t.Context(), 1, measurement.Event{Result: result}), ErrNotFound)
	require.Zero(t, countKeys(t, store, prefixEvent, prefixEvidence))
}
