package replica

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/codec"
)

// stopAndEditViews kills all members, and applies edit to the view on each disk.
func (c *simulatedCluster) stopAndEditViews(t *testing.T, edit func(*clusterView)) {
	t.Helper()
	for index := range c.runners {
		pairs := maps.Clone(c.processes[index].disk.pairs)
		var view clusterView
		require.NoError(t, codec.Unmarshal([]byte(pairs[keyView]), &view))
		edit(&view)
		encoded, err := codec.Marshal(view)
		require.NoError(t, err)
		pairs[keyView] = string(encoded)
		c.processes[index] = process{disk: &diskImage{pairs}}
	}
}

// stopDuringUpgrade kills all members. It leaves the disks of an upgrade from a release
// without claims, in which only the first claimedCount members have made a claim.
func (c *simulatedCluster) stopDuringUpgrade(t *testing.T, claimedCount int) {
	t.Helper()
	c.stopAndEditViews(t, func(view *clusterView) {
		maps.DeleteFunc(view.Claims, func(id uint64, _ nameClaim) bool { return id > uint64(claimedCount) })
	})
	for _, p := range c.processes[claimedCount:len(c.runners)] {
		delete(p.disk.pairs, keyClaim)
	}
}

// The processes were replaced before the restore, and have only the view that announced it.
func TestUnclaimedNamesAfterARestoreAdmitNoReplacedProcess(t *testing.T) {
	t.Parallel()
	c := newSimulatedCluster(t, searchBounds{Members: 3})
	restore := restoreRecord{c.processes[0].state.log.last, minRestoredTerm}
	c.stopAndEditViews(t, func(view *clusterView) {
		view.Restore, view.Claims = restore, map[uint64]nameClaim{1: {Generation: 1, IncarnationID: maxSearchMembers + 1}}
	})
	c.checkRecovery()
	require.ErrorIs(t, c.err, errNoRecovery)
	require.Zero(t, c.countProcesses(func(p *process) bool { return p.state.loop.recovery.hasTarget }))
}

func TestMembersRecoverFromDiskLossDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{3, 5} {
		for _, isRestored := range []bool{false, true} {
			t.Run(fmt.Sprintf("members=%d/is_restored=%t", memberCount, isRestored), func(t *testing.T) {
				c := newSimulatedCluster(t, searchBounds{Members: memberCount})
				if backup := c.processes[0].disk; isRestored {
					for member := range uint8(memberCount) {
						c.beginAction(action{kind: actionRestore, member: member, disk: backup})
					}
					c.checkRecovery()
				}
				require.Equal(t, isRestored, c.isRestored)
				c.applyAction(action{kind: actionWrite, member: 0})
				c.stopDuringUpgrade(t, memberCount/2)
				for member := range uint8(memberCount / 2) {
					c.applyAction(action{kind: actionWipe, member: member})
				}
				c.checkRecovery()
				require.NoError(t, c.err)
			})
		}
	}
}

func TestExhaustiveSearchDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	bounds := searchBounds{Members: 3, Depth: 4, actionCounts: actionCounts{Copies: 1, Wipes: 1, Writes: 1, Elections: 1}}
	for claimedCount := range 2 {
		c := newSimulatedCluster(t, bounds)
		c.stopDuringUpgrade(t, claimedCount)
		require.NoError(t, findViolationFrom(t, bounds, c), "claimedCount is %d", claimedCount)
	}
}

// Members 1 and 2 cannot tell this schedule from one in which their disks are intact.
func TestTwoRestartedMembersOfFiveWaitForTheFifth(t *testing.T) {
	t.Parallel()
	c := newSimulatedCluster(t, searchBounds{Members: 5})
	previous := c.processes
	c.applyAction(action{kind: actionPausePair, member: 3})
	c.applyAction(action{kind: actionWrite, member: 0})
	c.applyAction(action{kind: actionKill, member: 0})
	for _, member := range []uint8{1, 2} {
		c.applyAction(action{kind: actionRollback, member: member, disk: previous[member].disk})
	}
	for _, member := range []uint8{3, 4} { // the paused members never receive the write
		c.processes[member].delayed = previous[member].delayed
	}
	c.applyAction(action{kind: actionResumePair, member: 3})
	c.applyAction(action{kind: actionElect, member: 3})
	c.applyAction(action{kind: actionElect, member: 3})
	require.NoError(t, c.err)
	require.False(t, c.hasActiveLeader())
	c.checkRecovery()
	require.NoError(t, c.err)
}
