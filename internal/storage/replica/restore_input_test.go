package replica_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/replica/replicatest"
)

func TestRestoreRefusesDataAfterTheChecksum(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		backup := takeBackup(t, replicatest.NewCluster(t, 1).Start())
		for _, suffix := range [][]byte{backup, {0}} {
			directory := t.TempDir()
			require.ErrorContains(t, replica.Restore(directory, bytes.NewReader(slices.Concat(backup, suffix))), "after its checksum")
			require.NoError(t, replica.Restore(directory, bytes.NewReader(backup)))
		}
	})
}

func TestRefusedRestoreKeepsTheStoreVersion(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		backup := takeBackup(t, replicatest.NewCluster(t, 1).Start())
		for _, name := range []string{"store-v1", "store-v2", "store-v3", "store-v4", "store-v5"} {
			directory := t.TempDir()
			require.NoError(t, os.Mkdir(filepath.Join(directory, name), 0o700))
			require.ErrorIs(t, replica.Restore(directory, bytes.NewReader(backup)), os.ErrExist)
			require.DirExists(t, filepath.Join(directory, name))
		}
	})
}

func TestRestoreRestrictsOnlyTheDataDirectory(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		backup, root := takeBackup(t, replicatest.NewCluster(t, 1).Start()), t.TempDir()
		getMode := func(path string) os.FileMode {
			info, err := os.Stat(filepath.Join(root, path))
			require.NoError(t, err)
			return info.Mode().Perm()
		}
		require.NoError(t, os.Mkdir(filepath.Join(root, "reference"), 0o755)) // shows the effect of the umask
		for parent, suffix := range map[string]string{"plain": "", "slash": "/"} {
			require.NoError(t, replica.Restore(filepath.Join(root, parent, "data")+suffix, bytes.NewReader(backup)))
			require.Equal(t, getMode("reference"), getMode(parent))
			require.Equal(t, os.FileMode(0o700), getMode(parent+"/data"))
		}
	})
}
