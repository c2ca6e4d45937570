package replica_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/security"
	"gossipmap/internal/storage/replica/replicatest"
)

func loadCredentials(t *testing.T, directory, name string, role security.Role) *security.Credentials {
	require.NoError(t, security.IssueCertificates(directory, []security.Node{{Name: name, Role: role, Hosts: []string{name + ".invalid"}}}))
	credentials, err := security.Load(filepath.Join(directory, name))
	require.NoError(t, err)
	return credentials
}

func TestMutualTLS(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, directory := newCompactingCluster(t, 3), t.TempDir()
		for _, member := range cluster.Members {
			credentials := loadCredentials(t, directory, member.Config.Name, security.RoleCoordinator)
			member.Config.ServerTLS, member.Config.ClientTLS = credentials.ServerTLS(security.RoleCoordinator), credentials.ClientTLS()
		}
		follower := awaitFollower(cluster.Start())
		follower.Stop()
		keys := writeKeys(t, cluster, "key", 50)
		require.Empty(t, listLostKeys(t, cluster.Start(), keys))

		follower.Stop()
		follower.Config.ClientTLS = loadCredentials(t, directory, "p0", security.RoleProber).ClientTLS()
		follower.Start()
		require.ErrorContains(t, follower.GetNode().AwaitReadIndex(t.Context()), "is waiting for members")
	})
}
