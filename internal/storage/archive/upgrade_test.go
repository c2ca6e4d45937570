package archive

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/replica/replicatest"
)

// Each directory has the data directories of three coordinators of the commit in its name, and
// sweeps.json, the list of sweeps that the cluster had acknowledged. Never rewrite them.
const (
	// c0 and c1 were copied while each had a record that c2 was fenced out. Two sweeps followed.
	staleFencesFixture = "testdata/2190ad8-stale-fences"
	// c0 and c1 of staleFencesFixture then ran without c2, and acknowledged another sweep 2.
	divergedFixture = "testdata/2190ad8-diverged"
	// One bit of c0's manifest is flipped.
	damagedFixture = "testdata/f3e1da1-damaged"
	// 2190ad8 then upgraded damagedFixture, which left c0 without sweeps.
	upgradedDamageFixture = "testdata/2190ad8-damaged"
)

func copyCluster(t *testing.T, fixture string) *replicatest.Cluster {
	cluster := replicatest.NewDiskCluster(t, 3)
	for _, member := range cluster.Members {
		require.NoError(t, os.CopyFS(member.Config.DataDirectory, os.DirFS(filepath.Join(fixture, member.Config.Name))))
	}
	return cluster
}

func requireFixtureSweeps(t *testing.T, cluster *replicatest.Cluster, fixture string) {
	var expected struct{ Sweeps []measurement.Sweep }
	require.NoError(t, json.Unmarshal(readFile(t, fixture, "sweeps.json"), &expected))
	require.NotEmpty(t, expected.Sweeps)
	cluster.Start().AwaitCaughtUp()
	for _, member := range cluster.Members {
		sweeps, _, err := New(member.GetNode()).ListSweeps(t.Context(), Page{})
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected.Sweeps, sweeps, func(a, b measurement.Sweep) bool {
			return a.ID == b.ID && a.StartedAt.Equal(b.StartedAt) && a.Reason == b.Reason
		}), "member %s has the sweeps %v, expected %v", member.Config.Name, sweeps, expected.Sweeps)
	}
}

func TestStaleFenceRecordsDoNotWaiveTheRestartRule(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(first, second *replicatest.Member){
		"two old disks": func(_, _ *replicatest.Member) {},
		"an empty disk and a running witness": func(first, second *replicatest.Member) {
			first.Config.DataDirectory, second.Config.TrustDisk = first.Config.DataDirectory+"-empty", true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := copyCluster(t, staleFencesFixture)
			prepare(cluster.Members[0], cluster.Members[1])
			cluster.Members[0].Start()
			cluster.Members[1].Start()
			require.ErrorContains(t, cluster.Members[0].GetNode().AwaitReadIndex(t.Context()), `is waiting for members ["c2"]`)
			requireFixtureSweeps(t, cluster, staleFencesFixture)
		})
	}
}

func TestDamagedStoreOfVersion1IsRebuilt(t *testing.T) {
	t.Parallel()
	requireFixtureSweeps(t, copyCluster(t, damagedFixture), damagedFixture)
}

func TestUpgradeFindsTheMemberWithDifferentData(t *testing.T) {
	t.Parallel()
	for fixture, index := range map[string]int{upgradedDamageFixture: 0, divergedFixture: 2} {
		t.Run(fixture, func(t *testing.T) {
			t.Parallel()
			cluster := copyCluster(t, fixture).Start()
			member := cluster.Members[index]
			require.Error(t, member.GetNode().AwaitReadIndex(t.Context()))
			replicatest.WaitUntil(t, "the member refuses local reads", func() bool { return getError(member.GetNode().GetValue(keyLeader)) != nil })
			require.ErrorContains(t, getError(New(member.GetNode()).GetSweep(t.Context(), 2)), "differs from that of members")
			member.Stop()
			member.Config.DataDirectory += "-empty"
			requireFixtureSweeps(t, cluster, fixture)
		})
	}
}
