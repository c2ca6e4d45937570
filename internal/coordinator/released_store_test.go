package coordinator

import (
	"archive/zip"
	"bytes"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/archive"
	"gossipmap/internal/storage/replica/replicatest"
)

// Each of these releases made one map of 14 peers under its default settings, with one coordinator.
// observations.json has those that the map cites. Never rewrite the files.
var defaultReleases = []release{{directory: "testdata/8c0d70b"}, {directory: "testdata/07b5534"}}

// requireDefaultMap opens the store that install creates, ends the retention period of its sweep, and returns the store.
func (r release) requireDefaultMap(t *testing.T, install func(dataDirectory string) error) *archive.Archive {
	cluster := replicatest.NewDiskCluster(t, 1)
	require.NoError(t, install(cluster.Members[0].Config.DataDirectory))
	member, leadership := cluster.Start().AwaitLeader()
	store := archive.New(member.GetNode())
	require.NoError(t, store.NewWriter(leadership).Prune(t.Context(), 1, time.Now().AddDate(100, 0, 0)))
	r.requireSnapshot(t, store)
	r.requireSweeps(t, store)
	r.requireObservations(t, store)
	return store
}

func TestDefaultMapsOfEarlierReleasesStayWhole(t *testing.T) {
	t.Parallel()
	for _, r := range defaultReleases {
		t.Run(r.directory, func(t *testing.T) {
			t.Parallel()
			backup := r.readFile(t, "backup")
			r.requireDefaultMap(t, func(path string) error { return archive.Restore(path, bytes.NewReader(backup)) })
			upgraded := r.requireDefaultMap(t, func(path string) error {
				content := r.readFile(t, "data.zip")
				files, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
				require.NoError(t, err)
				return os.CopyFS(path, files)
			})

			base, err := archive.ListBackupSegments(bytes.NewReader(backup))
			require.NoError(t, err)
			var increment bytes.Buffer
			require.NoError(t, upgraded.Backup(t.Context(), &increment, base...))
			r.requireDefaultMap(t, func(path string) error { return archive.Restore(path, bytes.NewReader(backup), &increment) })
		})
	}
}
