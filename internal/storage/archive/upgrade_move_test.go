package archive

import "testing"

// `member replace` moved c1 from port 11901 to 11911, and c2 from 11902 to 11912. A restart of all
// members then moved c2 to 11922. The directory also has a backup. Never rewrite it.
const movedFixture = "testdata/6429855-moved"

// `member replace` moved c2 from port 25024 to 25028. c0 then started with 25028, 25024 and 25028 in
// --members, and c1 kept 25024. The directory also has a backup. Never rewrite it.
const correctedFixture = "testdata/2b2f35d-moved"

func TestUpgradeKeepsAMoveAfterACorrectedConfiguration(t *testing.T) {
	t.Parallel()
	cluster := copyCluster(t, correctedFixture)
	for _, member := range cluster.Members {
		member.Config.Members = map[string]string{"c0": "127.0.0.1:25000", "c1": "127.0.0.1:25012", "c2": "127.0.0.1:25028"}
	}
	cluster.Members[1].Config.Members["c2"] = "127.0.0.1:25024"
	requireFixtureSweeps(t, cluster, correctedFixture)
}

func TestUpgradeKeepsTheAddressesOfMovedMembers(t *testing.T) {
	t.Parallel()
	cluster := copyCluster(t, movedFixture)
	for _, member := range cluster.Members {
		member.Config.Members = map[string]string{"c0": "127.0.0.1:11900", "c1": "127.0.0.1:11911", "c2": "127.0.0.1:11922"}
	}
	unmoved := cluster.Members[0]
	unmoved.Config.Members["c1"] = "127.0.0.1:11901"
	requireFixtureSweeps(t, cluster, movedFixture)

	unmoved.Stop()
	unmoved.Config.DataDirectory += "-empty"
	requireFixtureSweeps(t, cluster, movedFixture)
}

func TestBackupOfMovedMembersIsRestoredAtTheConfiguredAddresses(t *testing.T) {
	t.Parallel()
	for _, fixture := range []string{movedFixture, correctedFixture} {
		requireFixtureSweeps(t, restoreCluster(t, 3, readFile(t, fixture, "backup")), fixture)
	}
}
