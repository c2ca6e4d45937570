package coordinator

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/serve/api"
)

func TestLeaderWithoutQuorumServesNoClusterStatus(t *testing.T) {
	t.Parallel()
	coordinators := startCluster(t, newConfig(t))
	c := coordinators[0]
	reader := newAPIClient(t, startAPIServer(t, api.NewHandler(api.Config{Archive: c.archive, Node: c.node, Controller: c})))
	for _, follower := range coordinators[1:] {
		require.NoError(t, follower.node.Close())
	}
	_, err := reader.GetCluster(t.Context())
	require.Equal(t, http.StatusServiceUnavailable, client.GetStatusCode(err))
}
