package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unique"
)

const (
	maxSearchMembers = 6 // five and the second process of the one that moves, or three and their replaced processes
	maxSettleTicks   = 20
)

type actionKind string

// Each kind of start first kills the member if it is running.
const (
	actionPause      actionKind = "pause"
	actionResume     actionKind = "resume"
	actionPausePair  actionKind = "pause pair" // of the member and the next one
	actionResumePair actionKind = "resume pair"
	actionKill       actionKind = "kill"
	actionCopy       actionKind = "copy"
	actionStart      actionKind = "start"
	actionTrust      actionKind = "trust"    // start with TrustDisk
	actionRollback   actionKind = "rollback" // start on the copy
	actionWipe       actionKind = "wipe"     // start on an empty disk
	actionWrite      actionKind = "write"
	actionElect      actionKind = "elect"    // campaign or, if there is a leader, request a transfer
	actionMove       actionKind = "move"     // the leader moves searchBounds.MovedMember to its other process
	actionRestore    actionKind = "restore"  // start on a backup of the copy
	actionRedirect   actionKind = "redirect" // start with the outdated addresses instead of the current ones, or the reverse
)

// action is one step of a schedule. After it, the members that are not paused or killed
// exchange messages until none changes its state.
type action struct {
	kind   actionKind
	member uint8
	// pauseAtHop, if positive, pauses the member before it receives the messages of that hop.
	// They are delayed until it resumes. Its own first messages are hop 1.
	pauseAtHop uint8
	// disk is the copy that actionCopy takes, or that actionRollback or actionRestore uses.
	disk *diskImage
}

func (a action) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%s %d %d", a.kind, a.member, a.pauseAtHop), " 0")
}

// delayedInput is an element of an immutable, comparable list.
type delayedInput struct {
	previous unique.Handle[any]
	input    input
}

type process struct {
	// state is nil while the member is killed.
	state *memberState
	disk  *diskImage
	// delayed is the last delayedInput, or the zero value.
	delayed  unique.Handle[any]
	isPaused bool
	// isOutdated is as in startOptions.
	isOutdated bool
	// isFaulty is true from a rollback, wipe, restore or move until the member has caught up.
	isFaulty bool
	// knowsIncarnation is false for a peer that has started since the last link to it.
	knowsIncarnation [maxSearchMembers]bool
}

func (p *process) isActive() bool { return p.state != nil && !p.isPaused }

// clusterState is comparable. The processes beyond the member count have no disk.
type clusterState struct {
	processes [maxSearchMembers]process
	// committedEntries is the longest appliedEntries of any member so far. It includes every acknowledged write.
	committedEntries string
	// ledTerms has a bit for each term that had a leader.
	ledTerms uint64
	moveState
	restoreState
}

var (
	errLostEntry  = errors.New("a committed entry is lost")
	errNoRecovery = errors.New("the cluster does not recover although all members run")
	emptyDisk     = new(diskImage)
)

// simulatedCluster applies actions to a clusterState. err is the first violation.
type simulatedCluster struct {
	clusterState
	runners  []*memberRunner
	inFlight []delivery
	err      error
}

// countProcesses leaves out a replaced process.
func (c *clusterState) countProcesses(isCounted func(*process) bool) (count int) {
	for index := range c.processes {
		if p := &c.processes[index]; p.disk != nil && !c.isReplaced(uint8(index)) && isCounted(p) {
			count++
		}
	}
	return count
}

func (c *clusterState) hasActiveLeader() bool {
	return c.countProcesses(func(p *process) bool { return c.isMember(p) && p.isActive() && p.state.leaderTerm > 0 }) > 0
}

func getTermBit(term uint64) uint64 {
	if term >= minRestoredTerm {
		return 1 << (32 + term%termsPerSecond)
	}
	return 1 << term
}

// applyInput runs one event of a member and checks the invariants.
func (c *simulatedCluster) applyInput(member uint8, received input) {
	p := &c.processes[member]
	if c.err != nil || p.state == nil {
		return
	}
	result := c.runners[member].getTransition(p.state, received)
	if errors.Is(result.err, ErrDiscardedHistory) && c.mayRestore && c.hasDiscardedEntries(p.state) {
		*p = process{disk: result.next.disk, isFaulty: p.isFaulty, isOutdated: p.isOutdated}
		return
	}
	c.err = c.checkRestore(member, result.next)
	switch next := result.next; {
	case c.err != nil:
	case result.err != nil:
		c.err = fmt.Errorf("member %d stopped: %w", member, result.err)
	case next.leaderTerm > p.state.leaderTerm && c.ledTerms&getTermBit(next.leaderTerm) != 0:
		c.err = fmt.Errorf("member %d is the second leader of term %d", member, next.leaderTerm)
	case c.isRestored && c.hasDiscardedEntries(next) && next.appliedEntries == p.state.appliedEntries:
	case strings.HasPrefix(next.appliedEntries, c.committedEntries):
		c.committedEntries, c.committedMoveCount = next.appliedEntries, next.appliedMoveCount
	case !strings.HasPrefix(c.committedEntries, next.appliedEntries):
		c.err = fmt.Errorf("%w: member %d applied %s, expected %s", errLostEntry, member, next.appliedEntries, c.committedEntries)
	}
	c.ledTerms |= getTermBit(result.next.leaderTerm)
	p.state, p.disk, p.isFaulty = result.next, result.next.disk, p.isFaulty && !c.hasCaughtUp(member, result.next)
	c.inFlight = append(c.inFlight, result.sent...)
}

func (c *simulatedCluster) broadcastInput(kind inputKind) {
	for member := range uint8(len(c.runners)) {
		if c.processes[member].isActive() {
			c.applyInput(member, input{kind: kind})
		}
	}
}

// updateLinks opens the links between active members, and closes all others.
func (c *simulatedCluster) updateLinks() {
	for member := range uint8(len(c.runners)) {
		p := &c.processes[member]
		for peer := range uint8(len(c.runners)) {
			switch isReachable := p.isActive() && c.processes[peer].isActive(); {
			case p.state == nil || !p.state.isDialed[peer] || p.state.openLinks[peer] == isReachable:
			case !isReachable:
				c.applyInput(member, input{kind: inputCloseLink, peer: peer})
			case p.knowsIncarnation[peer]:
				c.applyInput(member, input{kind: inputOpenLink, peer: peer})
			default:
				p.knowsIncarnation[peer] = true
				c.applyInput(member, input{kind: inputOpenNewLink, peer: peer})
			}
		}
	}
}

// deliverMessages delivers the messages in flight and all that they cause.
func (c *simulatedCluster) deliverMessages(cause action) {
	for hop := uint8(1); len(c.inFlight) > 0; hop++ {
		if hop == cause.pauseAtHop {
			c.processes[cause.member].isPaused = true
		}
		count := len(c.inFlight)
		for _, message := range c.inFlight[:count] {
			if receiver := &c.processes[message.receiver]; receiver.isActive() {
				c.applyInput(message.receiver, message.input)
			} else if receiver.isPaused {
				receiver.delayed = unique.Make[any](delayedInput{receiver.delayed, message.input})
			}
		}
		c.inFlight = slices.Delete(c.inFlight, 0, count)
	}
}

func (c *simulatedCluster) deliverDelayed(member uint8, last unique.Handle[any]) {
	if last != (unique.Handle[any]{}) {
		element := last.Value().(delayedInput)
		c.deliverDelayed(member, element.previous)
		c.applyInput(member, element.input)
	}
}

// runUntilStable repeats ticks until one changes nothing.
func (c *simulatedCluster) runUntilStable() {
	c.updateLinks()
	c.deliverMessages(action{})
	c.broadcastInput(inputResetSequences)
	for range maxSettleTicks {
		previous := c.processes
		c.updateLinks()
		c.broadcastInput(inputTick)
		c.deliverMessages(action{})
		if c.broadcastInput(inputResetSequences); c.processes == previous {
			return
		}
	}
	c.err = fmt.Errorf("the members still change after %d ticks", maxSettleTicks)
}

func (c *simulatedCluster) startMember(member uint8, options startOptions, isFaulty bool) {
	options.isOutdated = c.processes[member].isOutdated
	c.processes[member] = process{disk: options.disk, isFaulty: isFaulty, isOutdated: options.isOutdated}
	c.updateLinks()
	c.processes[member].state = c.runners[member].startMember(options)
	for index := range c.processes {
		c.processes[index].knowsIncarnation[member] = false
	}
}

// beginAction performs step, but delivers no message.
func (c *simulatedCluster) beginAction(step action) {
	switch p := &c.processes[step.member]; step.kind {
	case actionPause:
		p.isPaused = true
	case actionResume:
		c.deliverDelayed(step.member, p.delayed)
		p.isPaused, p.delayed = false, unique.Handle[any]{}
	case actionPausePair:
		p.isPaused, c.processes[step.member+1].isPaused = true, true
	case actionResumePair:
		c.beginAction(action{kind: actionResume, member: step.member})
		c.beginAction(action{kind: actionResume, member: step.member + 1})
	case actionKill:
		*p = process{disk: p.disk, isFaulty: p.isFaulty, isOutdated: p.isOutdated}
	case actionRedirect:
		p.isOutdated = !p.isOutdated
		c.beginAction(action{kind: actionStart, member: step.member})
	case actionStart, actionTrust:
		c.startMember(step.member, startOptions{disk: p.disk, trustsDisk: step.kind == actionTrust}, p.isFaulty)
	case actionRollback:
		c.startMember(step.member, startOptions{disk: step.disk}, true)
	case actionWipe:
		c.startMember(step.member, startOptions{disk: emptyDisk}, true)
	case actionRestore:
		c.restoreMember(step)
	case actionMove:
		c.moveMember(step.member)
	case actionWrite:
		c.applyInput(step.member, input{kind: inputWrite, payload: fmt.Sprint(step.member)})
	case actionElect:
		if c.hasActiveLeader() {
			c.applyInput(step.member, input{kind: inputTransfer})
		} else {
			c.broadcastInput(inputLeaderTimeout)
			c.applyInput(step.member, input{kind: inputCampaign})
		}
	}
}

func (c *simulatedCluster) applyAction(step action) {
	c.beginAction(step)
	c.updateLinks()
	c.deliverMessages(step)
	c.runUntilStable()
}

// checkRecovery starts or resumes all members with the current addresses, and fails unless each then applies every committed entry.
func (c *simulatedCluster) checkRecovery() {
	for member := range uint8(len(c.runners)) {
		if p := c.processes[member]; (p.state == nil || p.isOutdated) && p.disk != nil && !c.isReplaced(member) {
			c.processes[member].isOutdated = false
			c.beginAction(action{kind: actionStart, member: member})
		}
	}
	for member := range uint8(len(c.runners)) {
		c.beginAction(action{kind: actionResume, member: member})
	}
	c.runUntilStable()
	c.wipeStoppedMembers()
	for attempt := 0; attempt < 2*len(c.runners) && !c.hasActiveLeader(); attempt++ {
		c.applyAction(action{kind: actionElect, member: uint8(attempt % len(c.runners))})
	}
	isBehind := func(p *process) bool {
		return c.isMember(p) && (p.state == nil || !p.state.loop.isCaughtUp || p.state.appliedEntries != c.committedEntries)
	}
	if c.err == nil && (!c.hasActiveLeader() || c.countProcesses(isBehind) > 0) {
		c.err = errNoRecovery
	}
}
