package replica

import "maps"

// moveState tracks the member that alternates between two processes.
type moveState struct {
	// moveTargets has the process of the member after an even and after an odd count of moves.
	moveTargets                           [2]uint8
	proposedMoveCount, committedMoveCount uint8
	// isExcluded is true for each further process that has no name.
	isExcluded [maxSearchMembers]bool
}

func (m *moveState) getMoveTarget(moveCount uint8) uint8 { return m.moveTargets[moveCount%2] }

// isReplaced reports whether a committed move has replaced the process, and no later one may return to it.
func (m *moveState) isReplaced(index uint8) bool {
	return m.isExcluded[index] ||
		m.moveTargets[0] != m.moveTargets[1] && m.committedMoveCount == m.proposedMoveCount && index == m.getMoveTarget(m.committedMoveCount+1)
}

// hasCaughtUp is false for the target of a move until it has also applied that move.
func (m *moveState) hasCaughtUp(index uint8, state *memberState) bool {
	return state.loop.isCaughtUp && (index != m.getMoveTarget(m.proposedMoveCount) || state.appliedMoveCount >= m.proposedMoveCount)
}

func (c *clusterState) countOtherFaults(index uint8) int {
	return c.countProcesses(func(other *process) bool { return other.isFaulty && other != &c.processes[index] })
}

// moveMember makes leader propose the next move, whose target is faulty until it has caught up.
func (c *simulatedCluster) moveMember(leader uint8) {
	c.proposedMoveCount++
	target := c.getMoveTarget(c.proposedMoveCount)
	if c.processes[target].disk == nil {
		c.startMember(target, startOptions{disk: emptyDisk}, true)
	}
	c.processes[target].isFaulty = true
	c.applyInput(leader, input{kind: inputMove, peer: target})
}

// reconfigureMembers restarts the other members with the additional process in Config.Members. The original process keeps running.
func (c *simulatedCluster) reconfigureMembers() {
	original, additional := c.moveTargets[0], c.moveTargets[1]
	c.moveTargets = [2]uint8{additional, original}
	for member := range additional {
		if runner := c.runners[member]; member != original {
			if member == additional-1 { // the name would return to the original process if all were redirected
				runner.outdatedMembers = maps.Clone(runner.currentMembers)
			}
			runner.currentMembers[c.runners[original].config.Name] = formatProcessAddress(additional)
			clear(runner.starts)
			clear(runner.states)
			c.beginAction(action{kind: actionStart, member: member})
		}
	}
	c.beginAction(action{kind: actionWipe, member: additional})
	c.checkRecovery()
}

// moveAndRestoreMembers creates a cluster of the second half of the processes, which keep running.
// It moves each member to the first half, and restores that half with its current addresses.
func (c *simulatedCluster) moveAndRestoreMembers() {
	memberCount, originalMembers := uint8(len(c.runners)/2), make(map[string]string)
	for index, runner := range c.runners {
		originalMembers[runner.config.Name], runner.outdatedMembers = formatProcessAddress(runner.index), originalMembers
		c.processes[index].isOutdated = true
	}
	for _, runner := range c.runners {
		c.beginAction(action{kind: actionWipe, member: runner.index})
	}
	c.runUntilStable()
	leader := memberCount // it moves last, so it knows the addresses at which it can learn of the restore
	c.applyAction(action{kind: actionElect, member: leader})
	for index := range memberCount {
		member := memberCount - 1 - index
		c.applyInput(leader, input{kind: inputMove, peer: member})
		c.runUntilStable()
		c.isExcluded[memberCount+member] = member > 0
	}
	c.proposedMoveCount, c.moveTargets[(memberCount+1)%2] = memberCount, memberCount
	c.checkRecovery()
	backup := c.processes[0].disk
	for member := range memberCount {
		c.beginAction(action{kind: actionRestore, member: member, disk: backup})
	}
	c.checkRecovery()
}

// isMember is false for a process that the committed moves give no name.
func (c *clusterState) isMember(p *process) bool {
	for index, isExcluded := range c.isExcluded {
		if isExcluded && p == &c.processes[index] {
			return false
		}
	}
	return c.moveTargets[0] == c.moveTargets[1] || p != &c.processes[c.getMoveTarget(c.committedMoveCount+1)]
}
