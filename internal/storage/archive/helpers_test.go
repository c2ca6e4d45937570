package archive

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot"
	"gossipmap/snapshot/snapshottest"
)

func makeTime(hour int) time.Time { return time.Date(2027, 1, 1, hour, 0, 0, 0, time.UTC) }

func awaitWriter(cluster *replicatest.Cluster) (*Archive, *Writer) {
	leader, leadership := cluster.AwaitLeader()
	store := New(leader.GetNode())
	return store, store.NewWriter(leadership)
}

func startArchive(t testing.TB) (*Archive, *Writer) {
	return awaitWriter(replicatest.NewCluster(t, 1).Start())
}

func createSweep(t testing.TB, writer *Writer) measurement.Sweep {
	sweep, err := writer.CreateSweep(t.Context(), measurement.Sweep{Outcome: measurement.OutcomeRunning, StartedAt: makeTime(0)})
	require.NoError(t, err)
	return sweep
}

// newResult returns a batch with random times, in which a tenth of the records has a hit.
func newResult(sweep measurement.SweepID, id measurement.BatchID, proberCount, recordCount int) *measurement.Result {
	random := rand.New(rand.NewPCG(uint64(sweep), uint64(id)))
	result := &measurement.Result{Batch: &measurement.Batch{ID: id, Sweep: sweep, ReleasedAt: makeTime(1), CheckedAt: makeTime(2)}}
	for prober := range proberCount {
		observation := &measurement.Observation{Sweep: sweep, Batch: id, Prober: fmt.Sprintf("p-%d", prober), EpochTime: makeTime(1)}
		for index := range recordCount {
			record := measurement.PeerRecord{
				Peer: measurement.PeerIndex(random.IntN(15_000)), Connection: uint32(index), Echoed: 31, Held: 31,
				EchoAt: measurement.Microseconds(random.IntN(500_000)), RoundTrip: measurement.Microseconds(random.IntN(100_000)),
			}
			observation.Peers = append(observation.Peers, record)
			if index%10 == 0 {
				observation.Hits = append(observation.Hits, measurement.Hit{
					Peer: record.Peer, Source: measurement.PeerIndex(random.IntN(15_000)), Layer: 2, At: record.EchoAt + record.RoundTrip, BeforeCheck: true,
				})
			}
		}
		result.Observations = append(result.Observations, observation)
		result.Batch.Observations = append(result.Batch.Observations, observation.ID())
	}
	return result
}

func saveResult(t testing.TB, writer *Writer, result *measurement.Result) {
	var group errgroup.Group
	for _, observation := range result.Observations {
		group.Go(func() error { return writer.SaveObservation(t.Context(), observation) })
	}
	require.NoError(t, group.Wait())
	require.NoError(t, writer.AppendEvent(t.Context(), result.Batch.Sweep, measurement.Event{Result: result}))
}

// publishSweep runs a sweep with one batch, whose ID is 7.
func publishSweep(t testing.TB, writer *Writer) snapshot.Manifest {
	sweep := createSweep(t, writer)
	saveResult(t, writer, newResult(sweep.ID, 7, 2, 3))
	manifest, err := writer.Publish(t.Context(), sweep, snapshottest.NewRandom(4, 3, 1))
	require.NoError(t, err)
	return manifest
}

func collectEvents(t testing.TB, store *Archive, id measurement.SweepID) (events []measurement.Event) {
	for event, err := range store.ReadEvents(t.Context(), id, 0) {
		require.NoError(t, err)
		events = append(events, event)
	}
	return events
}

// requirePublished checks everything that publishSweep stored.
func requirePublished(t testing.TB, store *Archive, expected snapshot.Manifest) {
	t.Helper()
	manifest, _, err := store.GetManifest(t.Context(), expected.Number)
	require.NoError(t, err)
	require.Equal(t, expected, manifest)
	require.Equal(t, expected.Number, readSnapshot(t, store, expected.Number).Number)
	require.Equal(t, []measurement.Event{{Result: newResult(expected.Sweep, 7, 2, 3)}}, collectEvents(t, store, expected.Sweep))
}

func readSnapshot(t testing.TB, store *Archive, number uint64) *snapshot.Snapshot {
	document, err := store.ReadSnapshot(t.Context(), number)
	require.NoError(t, err)
	decoded, err := snapshot.Decode(document)
	require.NoError(t, err)
	return decoded
}
