package replica_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/storage/replica/replicatest"
)

// readLinearizable returns the value of key on member, after a quorum has confirmed its read index.
func readLinearizable(t *testing.T, member *replicatest.Member, key string) []byte {
	t.Helper()
	replicatest.WaitUntil(t, member.Config.Name+" has a read index", func() bool { return member.GetNode().AwaitReadIndex(t.Context()) == nil })
	value, err := member.GetNode().GetValue(key)
	require.NoError(t, err)
	return value
}

func setMembersIsolated(isIsolated bool, members ...*replicatest.Member) {
	for _, member := range members {
		member.SetIsolated(isIsolated)
	}
}

func TestKnownBugProcessReplacedByConfigurationElectsASecondLeader(t *testing.T) {
	t.Parallel()
	for _, hasEmptyDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("has_empty_disk=%t", hasEmptyDisk), func(t *testing.T) {
			t.Parallel()
			cluster := replicatest.NewCluster(t, 3).Start()
			current, outdated, original := cluster.Members[0], cluster.Members[1], cluster.Members[2]
			replaced := moveMember(t, cluster, original, "second.invalid:1")
			original.Stop()
			replaced.SetIsolated(true)
			replacement := replaced.NewReplacement("third.invalid:1")
			cluster.Members[2] = replacement
			for _, member := range cluster.Members {
				member.Stop()
				member.Config.Members["c2"] = "third.invalid:1"
			}
			cluster.Start().AwaitCaughtUp()

			outdated.Stop()
			replaced.SetIsolated(false)
			if hasEmptyDisk {
				outdated.Config.Members["c2"] = "c2.invalid:1"
				restartOnEmptyDisk(outdated)
			} else {
				outdated.Config.Members["c2"] = "second.invalid:1"
				outdated.Start()
			}
			replicatest.WaitUntil(t, "c1 has caught up with c0 as the leader", func() bool {
				return current.GetNode().RequestLeadership(t.Context()) == nil && outdated.GetNode().GetStatus().CaughtUp
			})

			setMembersIsolated(true, outdated, replaced)
			key := writeKeys(t, cluster, "key", 1)[0]
			setMembersIsolated(true, current, replacement)
			setMembersIsolated(false, outdated, replaced)
			value := readLinearizable(t, outdated, key)
			knownbug.RequireSymptom(t, "store-22", value == nil, "a linearizable read of the acknowledged key %q on c1 returns %d bytes", key, len(value))
		})
	}
}

func TestKnownBugReplacedProcessesFormAMajorityAfterARestore(t *testing.T) {
	t.Parallel()
	cluster := replicatest.NewCluster(t, 3).Start()
	replaced := slices.Clone(cluster.Members)
	for _, previous := range replaced {
		moveMember(t, cluster, previous, previous.Config.Name+"-second.invalid:1")
	}
	backup := takeBackup(t, cluster)
	for _, member := range cluster.Members {
		member.Stop()
		restoreDisk(t, member, backup)
		for name := range member.Config.Members {
			member.Config.Members[name] = name + "-second.invalid:1"
		}
	}
	cluster.Start().AwaitCaughtUp()
	key := writeKeys(t, cluster, "key", 1)[0]
	transferLeadership(t, cluster.Members[0])
	require.NoError(t, setMemberAddress(t, cluster, "c1", "c1.invalid:1"))
	value := readLinearizable(t, replaced[1], key)
	knownbug.RequireSymptom(t, "store-23", value == nil, "a linearizable read of the acknowledged key %q on c1 returns %d bytes", key, len(value))
}
