package replica

import (
	"fmt"
	"strings"
)

// restoreState tracks the one backup of a schedule.
type restoreState struct {
	// backup is the state of a member that has started on it, or nil.
	backup *memberState
	// mayRestore and mayCatchUp are true if a restored member was undecided while no
	// majority was running, or while one was. If both are true, either outcome is right.
	mayRestore, mayCatchUp bool
	// isRestored is true once any member has the term of a restored cluster.
	isRestored bool
}

func (r *restoreState) hasDiscardedEntries(state *memberState) bool {
	return r.backup.log.last.isBefore(state.lastOriginal)
}

// isUndecided is true for a restored disk that has no term yet.
func (p *process) isUndecided() bool {
	return p.disk.pairs[keyVote] == "" && p.disk.pairs[keyApplied] != ""
}

// areAllFaultsUndecided is true while a further restored member only adds to a restore of the cluster.
func (c *clusterState) areAllFaultsUndecided() bool {
	return c.countProcesses(func(p *process) bool {
		return p.isFaulty && (!p.isUndecided() || p.state != nil && p.state.loop.recovery.restoredTerm == 0)
	}) == 0
}

// restoreMember starts a member on the applied state of step.disk. Unlike Restore
// it keeps the applied entries in the log, because the search has no full transfers.
func (c *simulatedCluster) restoreMember(step action) {
	runner := c.runners[step.member]
	appliedIndex := runner.startMember(startOptions{disk: step.disk}).log.applied.Index
	restored := &diskImage{make(map[string]string)}
	for key, value := range step.disk.pairs {
		isLog := strings.HasPrefix(key, prefixLogSummary) || strings.HasPrefix(key, prefixLogEntry)
		if key < replicatedEnd || isLog && parseKeyNumber([]byte(key)) <= appliedIndex {
			restored.pairs[key] = value
		}
	}
	runner.loadDisk(restored)
	runner.readDisk()
	c.startMember(step.member, startOptions{disk: runner.loadedDisk}, true)
	if c.backup == nil {
		c.backup = c.processes[step.member].state
	}
}

// checkRestore checks the change of member's state to next.
func (c *simulatedCluster) checkRestore(member uint8, next *memberState) error {
	if c.backup == nil {
		return nil
	}
	p, term := &c.processes[member], next.loop.raft.BasicStatus().GetTerm()
	if !c.isRestored && c.countProcesses((*process).isUndecided) > 0 {
		isRunning := func(other *process) bool { return other.state != nil && other.state.loop.recovery.hasTarget }
		hasMajority := c.countProcesses(isRunning) > len(c.runners)/2
		c.mayRestore, c.mayCatchUp = c.mayRestore || !hasMajority, c.mayCatchUp || hasMajority
	}
	switch isRestored := term >= minRestoredTerm; {
	case isRestored && !c.mayRestore:
		return fmt.Errorf("member %d has the restored term %d beside a running majority", member, term)
	case isRestored && (c.hasDiscardedEntries(p.state) || c.hasDiscardedEntries(next)):
		return fmt.Errorf("member %d has the restored term %d and entries that the backup lacks", member, term)
	case isRestored && !c.isRestored:
		c.isRestored, c.committedEntries = true, c.backup.appliedEntries
	case !isRestored && term > 0 && p.isUndecided() && !c.mayCatchUp:
		return fmt.Errorf("the restored member %d has the original term %d without a running majority", member, term)
	}
	return nil
}

// wipeStoppedMembers follows the remedy of ErrDiscardedHistory.
func (c *simulatedCluster) wipeStoppedMembers() {
	for member := range uint8(len(c.runners)) {
		if p := c.processes[member]; p.state == nil && c.backup != nil {
			c.applyAction(action{kind: actionWipe, member: member})
			c.wipeStoppedMembers()
		}
	}
}
