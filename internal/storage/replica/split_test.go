package replica_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
	"gossipmap/internal/storage/replica"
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

// requireWaitForConnectedMembers requires that member reaches a process at each address, and
// still waits for names after a time in which it could have finished an election.
func requireWaitForConnectedMembers(t *testing.T, member *replicatest.Member, names ...string) {
	t.Helper()
	hasLeader := func() bool { return member.GetNode().GetStatus().Leader != "" }
	isWaiting := func() bool {
		status := member.GetNode().GetStatus()
		return slices.Equal(status.WaitingFor, names) && !slices.ContainsFunc(status.Members, func(other replica.Member) bool { return !other.Connected })
	}
	replicatest.WaitUntil(t, member.Config.Name+" waits or has a leader", func() bool { return isWaiting() || hasLeader() })
	require.Never(t, hasLeader, 4*time.Second, 10*time.Millisecond, "%s has a leader, expected a wait for %q", member.Config.Name, names)
}

func restartWithAddresses(member *replicatest.Member, addresses map[string]string) {
	member.Stop()
	maps.Copy(member.Config.Members, addresses)
	member.Start()
}

func setMembersIsolated(isIsolated bool, members ...*replicatest.Member) {
	for _, member := range members {
		member.SetIsolated(isIsolated)
	}
}

func TestProcessReplacedByConfigurationElectsNoSecondLeader(t *testing.T) {
	t.Parallel()
	for _, hasEmptyDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("has_empty_disk=%t", hasEmptyDisk), func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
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
				transferLeadership(t, current)

				outdated.Stop()
				replaced.SetIsolated(false)
				if hasEmptyDisk {
					outdated.Config.Members["c2"] = "c2.invalid:1"
					restartOnEmptyDisk(outdated)
				} else {
					outdated.Config.Members["c2"] = "second.invalid:1"
					outdated.Start()
				}
				requireWaitForConnectedMembers(t, outdated, "c2")

				setMembersIsolated(true, outdated, replaced)
				key := writeKeys(t, cluster, "key", 1)[0]
				setMembersIsolated(true, current, replacement)
				setMembersIsolated(false, outdated, replaced)
				require.Error(t, outdated.GetNode().AwaitReadIndex(t.Context()))
				require.Error(t, replaced.GetNode().AwaitReadIndex(t.Context()))

				setMembersIsolated(false, current, replacement)
				restartWithAddresses(outdated, current.Config.Members)
				require.NotNil(t, readLinearizable(t, outdated, key))
			})
		})
	}
}

func TestReplacedProcessesFormNoMajorityAfterARestore(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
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
		replicatest.WaitUntil(t, "the replaced c1 has learned of the restore", func() bool {
			return replica.CountRestores(replaced[1].GetNode().GetStatus().Term) > 0
		})
		requireWaitForConnectedMembers(t, replaced[1], "c0", "c2")
		for _, member := range replaced {
			restartWithAddresses(member, nil)
		}
		requireWaitForConnectedMembers(t, replaced[1], "c0", "c2")

		restartWithAddresses(replaced[1], map[string]string{"c0": "c0-second.invalid:1", "c2": "c2-second.invalid:1"})
		require.NotNil(t, readLinearizable(t, replaced[1], key))
	})
}

func TestProcessReplacedByACopyOfItsDiskDoesNotCount(t *testing.T) {
	t.Parallel()
	for _, trustsDisk := range []bool{false, true} {
		t.Run(fmt.Sprintf("trust_disk=%t", trustsDisk), func(t *testing.T) {
			replicatest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := replicatest.NewCluster(t, 3).Start()
				cluster.AwaitCaughtUp()
				outdated, replaced := cluster.Members[1], cluster.Members[2]
				replaced.SetIsolated(true)
				cluster.Members[2] = replaced.NewReplacement("second.invalid:1")
				cluster.Members[2].Disk = replaced.CopyDisk()
				for _, member := range cluster.Members {
					restartWithAddresses(member, map[string]string{"c2": "second.invalid:1"})
				}
				cluster.AwaitCaughtUp()
				if replaced.Config.TrustDisk = trustsDisk; trustsDisk {
					restartWithAddresses(replaced, nil)
				}
				replaced.SetIsolated(false)
				restartWithAddresses(outdated, replaced.Config.Members)
				requireWaitForConnectedMembers(t, outdated, "c2")
				require.NotNil(t, readLinearizable(t, cluster.Members[2], writeKeys(t, cluster, "key", 1)[0]))
			})
		})
	}
}

func TestTrustedDiskResumesAClusterThatLostAllLatestClaims(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		keys := writeKeys(t, cluster, "key", 1)
		cluster.AwaitCaughtUp()
		rolledBack := cluster.Members[0]
		oldDisk := rolledBack.CopyDisk()
		restartWithAddresses(rolledBack, nil)
		cluster.AwaitCaughtUp()
		cluster.Members[2].Stop()
		rolledBack.Stop()
		rolledBack.Disk = oldDisk
		rolledBack.Start()
		replicatest.WaitUntil(t, "c0 has the view of c1", func() bool { return slices.Equal(rolledBack.GetNode().GetStatus().WaitingFor, []string{"c2"}) })
		restartOnEmptyDisk(cluster.Members[1])
		restartOnEmptyDisk(cluster.Members[2])
		requireWaitForConnectedMembers(t, rolledBack, "c1", "c2")
		rolledBack.Config.TrustDisk = true
		restartWithAddresses(rolledBack, nil)
		require.Empty(t, listLostKeys(t, cluster, keys))
	})
}

func TestEmptyMembersCreateNoClusterBesideACorruptRestoredOne(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		backup := takeBackup(t, replicatest.NewCluster(t, 1).Start())
		cluster := replicatest.NewCluster(t, 3)
		restoreDisk(t, cluster.Members[0], backup)
		paths, err := filepath.Glob(filepath.Join(cluster.Members[0].Config.DataDirectory, "*", "MANIFEST-*"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		requireWaitForConnectedMembers(t, cluster.Start().Members[1], "c0")
	})
}

func TestKnownBugRestoredMemberFormsASecondClusterWithEmptyProcesses(t *testing.T) {
	replicatest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := replicatest.NewCluster(t, 3).Start()
		restored, replaced := cluster.Members[0], cluster.ListOthers(cluster.Members[0])
		for _, previous := range replaced {
			moveMember(t, cluster, previous, previous.Config.Name+"-second.invalid:1")
			previous.Stop()
		}
		backup := takeBackup(t, cluster)
		key := writeKeys(t, cluster, "key", 1)[0]
		restored.Stop()
		restoreDisk(t, restored, backup)
		setMembersIsolated(true, cluster.ListOthers(restored)...)
		for _, previous := range replaced {
			restartOnEmptyDisk(previous)
		}
		restored.Start()
		value := readLinearizable(t, restored, key)
		knownbug.RequireSymptom(t, "store-17", value == nil, "a linearizable read of the acknowledged key %q on c0 returns %d bytes", key, len(value))
	})
}
