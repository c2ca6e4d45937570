package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/serve/export/evidence/evidencetest"
	"gossipmap/snapshot"
)

func TestMapWithoutReusedChannelsStatesItsAssumption(t *testing.T) {
	cluster := startCluster(t)
	first, second := evidencetest.RunSweep(t, 1, "a", "b", "c"), evidencetest.RunSweep(t, 2, "a", "b", "c")
	first.Snapshot.Settings.ExclusiveChannels = true
	second.Snapshot.Settings.ExclusiveChannels, second.Snapshot.Settings.ReusedChannels = true, true
	cluster.Publish(first)
	cluster.Publish(second)
	for _, command := range []string{"snapshot show", "verify"} {
		output, _ := runCommand(t, command+" 1") // verify fails, because the evidence has no exclusive batch
		require.Contains(t, output, snapshot.ExpiryAssumption, command)
		output, _ = runCommand(t, command+" 2")
		require.Contains(t, output, "links", command)
		require.NotContains(t, output, snapshot.ExpiryAssumption, command)
	}
}
