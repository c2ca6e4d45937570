//go:build failpoints

package archive

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica/replicatest"
	"gossipmap/snapshot/snapshottest"
)

const crashDirectoryVariable = "ARCHIVE_TEST_CRASH_DIRECTORY"

func TestCrashAtEachPublicationStep(t *testing.T) {
	const firstLinkCount, retryLinkCount = 12_000, 3
	if directory := os.Getenv(crashDirectoryVariable); directory != "" { // the child process
		cluster := replicatest.NewCluster(t, 1)
		cluster.Members[0].Disk, cluster.Members[0].Config.DataDirectory = nil, directory
		_, writer := awaitWriter(cluster.Start())
		_, err := writer.Publish(t.Context(), createSweep(t, writer), snapshottest.NewRandom(2000, firstLinkCount, 1))
		t.Fatalf("Publish returned %v, expected a crash", err)
	}
	for _, name := range []string{FailpointBeforeChunks, FailpointAfterFirstChunk, FailpointBeforeManifest, FailpointAfterManifest} {
		t.Run(name, func(t *testing.T) {
			cluster := replicatest.NewDiskCluster(t, 1)
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestCrashAtEachPublicationStep$")
			child.Env = append(os.Environ(), "GOSSIPMAP_FAILPOINTS="+name, crashDirectoryVariable+"="+cluster.Members[0].Config.DataDirectory)
			output, err := child.CombinedOutput()
			require.ErrorContains(t, err, "exit status 137", "%s", output)

			store, writer := awaitWriter(cluster.Start())
			sweep, err := store.GetLatestSweep(t.Context())
			require.NoError(t, err)
			if name == FailpointAfterManifest {
				require.Equal(t, measurement.OutcomePublished, sweep.Outcome)
				require.Len(t, readSnapshot(t, store, 1).Links, firstLinkCount)
				return
			}
			require.ErrorIs(t, getError(store.GetLatestManifest(t.Context())), ErrNotFound)
			require.NoError(t, getError(writer.Publish(t.Context(), sweep, snapshottest.NewRandom(4, retryLinkCount, 1))))
			require.Len(t, readSnapshot(t, store, 1).Links, retryLinkCount)
		})
	}
}

func TestStaleReadFailpointAnswersWithoutQuorum(t *testing.T) {
	t.Setenv("GOSSIPMAP_FAILPOINTS", "stale-read")
	member := replicatest.NewCluster(t, 3).Members[0]
	member.Start()
	require.ErrorIs(t, getError(New(member.GetNode()).GetLatestManifest(t.Context())), ErrNotFound)
}
