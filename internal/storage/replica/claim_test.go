package replica

import (
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/codec"
	"gossipmap/internal/platform/knownbug"
)

// stopDuringUpgrade kills all members. It leaves the disks of an upgrade from a release
// without claims, in which only the first claimedCount members have made a claim.
func (c *simulatedCluster) stopDuringUpgrade(t *testing.T, claimedCount int) {
	t.Helper()
	for index := range c.runners {
		p := &c.processes[index]
		pairs := maps.Clone(p.disk.pairs)
		var view clusterView
		require.NoError(t, codec.Unmarshal([]byte(pairs[keyView]), &view))
		maps.DeleteFunc(view.Claims, func(id uint64, _ nameClaim) bool { return id > uint64(claimedCount) })
		encoded, err := codec.Marshal(view)
		require.NoError(t, err)
		if pairs[keyView] = string(encoded); index >= claimedCount {
			delete(pairs, keyClaim)
		}
		*p = process{disk: &diskImage{pairs}}
	}
}

func TestKnownBugDiskLossDuringAnUpgradeBlocksAllMembers(t *testing.T) {
	t.Parallel()
	c := newSimulatedCluster(t, searchBounds{Members: 3})
	c.applyAction(action{kind: actionWrite, member: 0})
	c.stopDuringUpgrade(t, 1)
	c.applyAction(action{kind: actionWipe, member: 0})
	c.checkRecovery()
	knownbug.RequireSymptom(t, "store-24", errors.Is(c.err, errNoRecovery), "the result with two intact disks of three is %v", c.err)
}
