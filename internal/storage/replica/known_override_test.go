package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/storage/replica/replicatest"
)

const replacedAddress, successorAddress = "c2.invalid:1", "second.invalid:1"

// startClusterWithOutdatedOverride moves c2 to successorAddress while the replaced process keeps running.
// The configuration of c0 then changes to successorAddress, and back to replacedAddress.
func startClusterWithOutdatedOverride(t *testing.T) (cluster *replicatest.Cluster, replaced *replicatest.Member, keys []string) {
	t.Helper()
	cluster = replicatest.NewCluster(t, 3).Start()
	replaced = cluster.Members[2]
	moveMember(t, cluster, replaced, successorAddress)
	keys = writeKeys(t, cluster, "key", 1)
	configureAddresses(t, cluster.Members[0], cluster.Members[1], "c2", successorAddress, replacedAddress)
	waitForOverride(t, cluster.Members[1], "c2", true)
	return cluster, replaced, keys
}

// hasReadIndexWithin reports whether member can serve a linearizable read before timeout.
func hasReadIndexWithin(t *testing.T, member *replicatest.Member, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if member.GetNode().AwaitReadIndex(t.Context()) == nil {
			return true
		}
	}
	return false
}

func TestKnownBugReplacedProcessRegainsItsNameByAnOutdatedConfiguration(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, replaced, keys := startClusterWithOutdatedOverride(t)
		cluster.Members[2].Stop()
		isServing := hasReadIndexWithin(t, replaced, time.Minute)
		knownbug.RequireSymptom(t, "store-33", isServing, "the replaced process serves linearizable reads: %t", isServing)

		cluster.Members[2] = replaced
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}

func TestKnownBugCorrectionIsIgnoredAfterAReplacedProcessRegainedItsName(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster, replaced, keys := startClusterWithOutdatedOverride(t)
		corrected, unchanged, successor := cluster.Members[0], cluster.Members[1], cluster.Members[2]
		successor.Stop()
		cluster.Members[2] = replaced
		cluster.AwaitCaughtUp()
		transferLeadership(t, unchanged)
		readLinearizable(t, replaced, keys[0]) // c1 has therefore received the claim of the replaced process
		keys = append(keys, writeKeys(t, cluster, "later", 1)...)

		cluster.Members[2] = successor
		successor.Start()
		configureAddresses(t, corrected, unchanged, "c2", successorAddress)
		replaced.Stop()
		time.Sleep(5 * time.Second) // above disconnectedTimeoutTicks
		dialedAddress := unchanged.GetNode().GetStatus().Members[2].Address
		hasQuorum := slices.ContainsFunc(cluster.Members, func(member *replicatest.Member) bool { return member.GetNode().AwaitReadIndex(t.Context()) == nil })
		knownbug.RequireSymptom(t, "store-35", dialedAddress == replacedAddress && !hasQuorum,
			"c1 dials c2 at %s, and a member serves linearizable reads: %t", dialedAddress, hasQuorum)

		restartWithAddresses(unchanged, map[string]string{"c2": successorAddress})
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}
