package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTrustedDiskKeepsTheTargetOfAnUnfinishedCatchUp(t *testing.T) {
	t.Parallel()
	c := newSimulatedCluster(t, searchBounds{Members: 3})
	incomplete := c.processes[1].disk // as after the first part of a catch-up
	c.applyAction(action{kind: actionPause, member: 2})
	c.applyAction(action{kind: actionWrite, member: 0})
	c.applyAction(action{kind: actionStart, member: 0}) // without a leader, member 1 gets a target but no entry
	c.applyAction(action{kind: actionRollback, member: 1, disk: incomplete})
	c.applyAction(action{kind: actionResume, member: 2})
	require.True(t, c.processes[1].state.loop.recovery.hasTarget)

	c.applyAction(action{kind: actionKill, member: 0})
	c.applyAction(action{kind: actionTrust, member: 1})
	c.applyAction(action{kind: actionElect, member: 2})
	c.checkRecovery()
	require.NoError(t, c.err)
}
