package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/storage/replica/replicatest"
)

// configureAddresses starts member once with each of addresses for name, and waits each time until it has exchanged views with witness.
func configureAddresses(t *testing.T, member, witness *replicatest.Member, name string, addresses ...string) {
	t.Helper()
	for _, address := range addresses {
		restartWithAddresses(member, map[string]string{name: address})
		replicatest.WaitUntil(t, member.Config.Name+" has a report of "+witness.Config.Name, func() bool {
			status := member.GetNode().GetStatus()
			return status.Leader != "" || len(status.WaitingFor) > 0 && !slices.Contains(status.WaitingFor, witness.Config.Name)
		})
	}
}

func waitForOverride(t *testing.T, member *replicatest.Member, name string, expectsActive bool) {
	t.Helper()
	replicatest.WaitUntil(t, member.Config.Name+" has the expected state of the override", func() bool {
		isActive, err := member.GetNode().HasActiveOverride(t.Context(), name)
		return err == nil && isActive == expectsActive
	})
}

func TestReplacedProcessDoesNotRegainItsNameAfterACorrectedConfiguration(t *testing.T) {
	t.Parallel()
	const movedAddress = "second.invalid:1"
	for name, restartCorrected := range map[string]func(*replicatest.Cluster){
		"same disk":  func(cluster *replicatest.Cluster) { cluster.Members[0].Start() },
		"empty disk": func(cluster *replicatest.Cluster) { restartOnEmptyDisk(cluster.Members[0]) },
		"another member is down": func(cluster *replicatest.Cluster) {
			cluster.Members[3].Stop()
			cluster.Members[0].Start()
		},
		"another member then loses its disk": func(cluster *replicatest.Cluster) {
			cluster.Start().AwaitCaughtUp()
			restartOnEmptyDisk(cluster.Members[1])
			cluster.AwaitCaughtUp()
		},
	} {
		t.Run(name, func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := replicatest.NewCluster(t, 5).Start()
				corrected, unchanged, replaced := cluster.Members[0], cluster.Members[1], cluster.Members[4]
				moved := moveMember(t, cluster, replaced, movedAddress)
				keys := writeKeys(t, cluster, "key", 1)
				configureAddresses(t, corrected, unchanged, "c4", movedAddress, "c4.invalid:1")
				waitForOverride(t, unchanged, "c4", true)
				corrected.Stop()
				corrected.Config.Members["c4"] = movedAddress
				restartCorrected(cluster)
				waitForOverride(t, unchanged, "c4", false)

				moved.Stop()
				dialsReplaced := func() bool { return unchanged.GetNode().GetStatus().Members[4].Address != movedAddress }
				require.Never(t, dialsReplaced, 5*time.Second, 10*time.Millisecond, "c1 dials the replaced process") // above disconnectedTimeoutTicks
				require.Error(t, replaced.GetNode().AwaitReadIndex(t.Context()))
				require.Empty(t, listLostKeys(t, cluster.Start(), keys))
			})
		})
	}
}

func TestReturnByConfigurationAppliesBeforeAndAfterACorrection(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		changed, unchanged, first := cluster.Members[0], cluster.Members[1], cluster.Members[2]
		second := moveMember(t, cluster, first, "second.invalid:1")
		first.Stop()
		configureAddresses(t, changed, unchanged, "c2", "second.invalid:1", "c2.invalid:1", "second.invalid:1")
		cluster.AwaitCaughtUp()
		keys := writeKeys(t, cluster, "key", 1)
		second.Stop()
		cluster.Members[2] = first
		restartOnEmptyDisk(first)
		configureAddresses(t, changed, unchanged, "c2", "c2.invalid:1")
		require.Empty(t, listLostKeys(t, cluster, keys))
		transferLeadership(t, unchanged)
		readLinearizable(t, first, "key")

		// The address of the move is now the outdated one. An empty disk cannot report its correction.
		configureAddresses(t, changed, unchanged, "c2", "second.invalid:1")
		keys = append(keys, writeKeys(t, cluster, "later", 1)...)
		changed.Stop()
		changed.Config.Members["c2"] = "c2.invalid:1"
		restartOnEmptyDisk(changed)
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}
