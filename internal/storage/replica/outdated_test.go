package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/storage/replica/replicatest"
)

func TestKnownBugMemberWaitsAtAnAddressThatOnlyConfigurationReplaced(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		outdated, replaced := cluster.Members[1], cluster.Members[2]
		cluster.AwaitCaughtUp()
		replaced.Stop()
		cluster.Members[2] = replaced.NewReplacement("second.invalid:1")
		for _, member := range cluster.Members {
			restartWithAddresses(member, map[string]string{"c2": "second.invalid:1"})
		}
		cluster.AwaitCaughtUp()
		transferLeadership(t, cluster.Members[0])

		configureAddresses(t, outdated, cluster.Members[0], "c2", "c2.invalid:1")
		keys := writeKeys(t, cluster, "key", 1)
		replicatest.WaitUntil(t, "c1 has the report of c0", func() bool {
			status := outdated.GetNode().GetStatus()
			return status.CaughtUp || slices.Equal(status.WaitingFor, []string{"c2"})
		})
		time.Sleep(5 * time.Second) // above disconnectedTimeoutTicks
		status := outdated.GetNode().GetStatus()
		knownbug.RequireSymptom(t, "store-34", status.Members[2].Address == "c2.invalid:1" && slices.Equal(status.WaitingFor, []string{"c2"}),
			"c1 dials c2 at %s and waits for %q", status.Members[2].Address, status.WaitingFor)

		restartWithAddresses(outdated, map[string]string{"c2": "second.invalid:1"})
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}
