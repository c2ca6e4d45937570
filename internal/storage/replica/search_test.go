package replica

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var customBounds = flag.String("search-bounds", "", `searchBounds of TestExhaustiveSearch as JSON, such as {"Members":3,"Depth":9,"Wipes":2}`)

// actionCounts limits or counts the actions of a schedule. Only the depth limits pauses and resumes.
type actionCounts struct {
	// Restarts counts kills, and starts of a running member on its own disk, with or without TrustDisk.
	Restarts, Copies, Wipes, Writes, Elections int8
	// Interruptions counts the actions with a pauseAtHop.
	Interruptions int8
	// Restores counts the starts on a backup. A search has either Moves or Restores.
	Moves, Restores int8
	// Redirects applies to the last member with StartsReconfigured, and to the replaced process of member 0 with StartsRestored.
	Redirects int8
}

// searchBounds selects all schedules of up to Depth actions, in which at most a minority of the disks is faulty at one time.
type searchBounds struct {
	Members, Depth int
	actionCounts
	// PausesPairs pauses and resumes members 1 and 2, and members 3 and 4, only together.
	PausesPairs bool
	// TrustsFaultyDisks allows what the documentation of TrustDisk forbids.
	TrustsFaultyDisks bool
	// MovedMember is 0 or 1. It moves to an additional process, which starts empty, and then back. No move stops a process.
	MovedMember uint8
	// StartsReconfigured begins after a move by Config.Members alone, so the first move returns to the original process.
	StartsReconfigured bool
	// StartsRestored begins after a move of each of three members and a restore. The first move returns to the replaced process of member 0.
	StartsRestored bool
	// IgnoresRecovery reports only violations of safety.
	IgnoresRecovery bool
}

// clusterNode caches the results of actions, which are the same for any searchState.
type clusterNode struct {
	clusterState
	successors map[action]*clusterNode
}

type searchState struct {
	cluster *clusterNode
	// lastCopy is the actionCopy that no rollback has used yet, or the zero value.
	lastCopy  action
	remaining actionCounts
}

type searchNode struct {
	searchState
	previous *searchNode
	step     action
	// highestMember is the highest that the schedule has named.
	highestMember uint8
}

func (n *searchNode) listSchedule() []action {
	if n.previous == nil {
		return nil
	}
	return append(n.previous.listSchedule(), n.step)
}

type search struct {
	searchBounds
	simulated *simulatedCluster
	clusters  map[clusterState]*clusterNode
	visited   map[searchState]bool
}

// newSimulatedCluster returns a new cluster that member 0 leads.
func newSimulatedCluster(t *testing.T, bounds searchBounds) *simulatedCluster {
	c := new(simulatedCluster)
	var memberIDs []uint64
	for index := range bounds.Members {
		memberIDs, c.processes[index].disk = append(memberIDs, uint64(index+1)), emptyDisk
	}
	if bounds.StartsRestored {
		memberIDs = append(memberIDs, memberIDs...)
	} else if bounds.Moves > 0 || bounds.StartsReconfigured {
		memberIDs, c.moveTargets = append(memberIDs, memberIDs[bounds.MovedMember]), [2]uint8{bounds.MovedMember, uint8(bounds.Members)}
	}
	for index := range memberIDs {
		c.runners = append(c.runners, newMemberRunner(t, uint8(index), memberIDs))
	}
	if bounds.StartsRestored {
		c.moveAndRestoreMembers()
		require.True(t, c.isRestored && c.committedMoveCount == c.proposedMoveCount, "error: %v", c.err)
	}
	if c.checkRecovery(); bounds.StartsReconfigured {
		c.reconfigureMembers()
	}
	require.NoError(t, c.err)
	return c
}

// listActions returns the possible actions of member.
func (b *searchBounds) listActions(c *clusterState, lastCopy action, member uint8) (actions []action) {
	p := &c.processes[member]
	addAction := func(isPossible bool, kind actionKind, disk *diskImage, pauseHops ...uint8) {
		for _, hop := range append(pauseHops, 0) {
			if isPossible && p.disk != nil {
				actions = append(actions, action{kind, member, hop, disk})
			}
		}
	}
	mayFail := c.isReplaced(member) || c.countOtherFaults(member) < b.Members/2
	isLeader, hasMajority := p.isActive() && p.state.leaderTerm > 0, c.countProcesses((*process).isActive) > b.Members/2
	if !b.PausesPairs || int(member)%b.Members == 0 {
		addAction(p.isActive(), actionPause, nil)
		addAction(p.isPaused, actionResume, nil)
	} else if member%2 == 1 {
		addAction(p.isActive() && c.processes[member+1].isActive(), actionPausePair, nil)
		addAction(p.isPaused || c.processes[member+1].isPaused, actionResumePair, nil)
	}
	addAction(p.isActive(), actionKill, nil)
	addAction(lastCopy.disk == nil, actionCopy, p.disk)
	addAction(true, actionStart, nil)
	addAction(b.StartsRestored && int(member) == b.Members || b.StartsReconfigured && int(member) == b.Members-1, actionRedirect, nil)
	addAction(!p.isFaulty || b.TrustsFaultyDisks, actionTrust, nil)
	addAction(mayFail && lastCopy.disk != nil && lastCopy.member == member, actionRollback, lastCopy.disk, 2) // delays the reports
	addAction(mayFail, actionWipe, nil, 2)
	addAction(isLeader, actionWrite, nil, 2)                                    // delays the acknowledgements
	addAction(p.isActive() && !isLeader && hasMajority, actionElect, nil, 2, 4) // delays the pre-votes or the votes
	mayMove := c.proposedMoveCount == c.committedMoveCount && c.countOtherFaults(c.getMoveTarget(c.committedMoveCount)) < b.Members/2
	addAction(isLeader && mayMove && p.state.appliedMoveCount == c.committedMoveCount, actionMove, nil, 2)
	addAction(lastCopy.disk != nil && !c.isRestored && (mayFail || c.areAllFaultsUndecided()), actionRestore, lastCopy.disk, 2)
	return actions
}

// consumeAction subtracts step from the remaining counts, and reports whether they allow it.
func (s *searchState) consumeAction(step action) bool {
	left := &s.remaining
	switch step.kind {
	case actionKill, actionStart, actionTrust:
		if s.cluster.processes[step.member].state != nil {
			left.Restarts--
		}
	case actionCopy:
		s.lastCopy = step
		left.Copies--
	case actionRollback:
		s.lastCopy = action{}
	case actionWipe:
		left.Wipes--
	case actionMove:
		left.Moves--
	case actionRestore:
		left.Restores--
	case actionRedirect:
		left.Redirects--
	case actionWrite:
		left.Writes--
	case actionElect:
		left.Elections--
	}
	if step.pauseAtHop > 0 {
		left.Interruptions--
	}
	return min(left.Restarts, left.Copies, left.Wipes, left.Writes, left.Elections, left.Interruptions, left.Moves, left.Restores, left.Redirects) >= 0
}

// getSuccessor applies step, and checks that a new state can recover.
func (s *search) getSuccessor(from *clusterNode, step action) (*clusterNode, error) {
	if known := from.successors[step]; known != nil {
		return known, nil
	}
	c := s.simulated
	c.clusterState = from.clusterState
	c.applyAction(step)
	reached := c.clusterState
	if s.clusters[reached] == nil {
		s.clusters[reached] = &clusterNode{reached, make(map[action]*clusterNode)}
		if c.checkRecovery(); s.IgnoresRecovery && errors.Is(c.err, errNoRecovery) {
			c.err = nil
		}
	}
	from.successors[step] = s.clusters[reached]
	return from.successors[step], c.err
}

// expandNode returns the unvisited successors of node. Followers are interchangeable
// until a schedule names them, so it names them first in ascending order.
func (s *search) expandNode(node *searchNode) (successors []*searchNode, err error) {
	memberCount := node.highestMember + 2
	if s.PausesPairs {
		memberCount += node.highestMember % 2
	}
	for member := range uint8(len(s.simulated.runners)) {
		highestMember := max(node.highestMember, member%uint8(s.Members)) // the additional process is like no other
		if highestMember >= memberCount {
			continue
		}
		for _, step := range s.listActions(&node.cluster.clusterState, node.lastCopy, member) {
			next := node.searchState
			if !next.consumeAction(step) {
				continue
			}
			if next.cluster, err = s.getSuccessor(node.cluster, step); err != nil {
				return nil, fmt.Errorf("after %q: %w", append(node.listSchedule(), step), err)
			}
			if !s.visited[next] {
				s.visited[next], successors = true, append(successors, &searchNode{next, node, step, highestMember})
			}
		}
	}
	return successors, nil
}

// findViolation searches breadth first, and returns the violation of a shortest schedule.
func findViolation(t *testing.T, bounds searchBounds) error {
	return findViolationFrom(t, bounds, newSimulatedCluster(t, bounds))
}

// findViolationFrom is findViolation from the current state of simulated.
func findViolationFrom(t *testing.T, bounds searchBounds, simulated *simulatedCluster) error {
	s := search{bounds, simulated, make(map[clusterState]*clusterNode), make(map[searchState]bool)}
	initial := &clusterNode{s.simulated.clusterState, make(map[action]*clusterNode)}
	frontier := []*searchNode{{searchState: searchState{cluster: initial, remaining: bounds.actionCounts}, highestMember: bounds.MovedMember}}
	for depth := 1; depth <= bounds.Depth && len(frontier) > 0; depth++ {
		var nextFrontier []*searchNode
		for _, node := range frontier {
			successors, err := s.expandNode(node)
			if err != nil {
				return err
			}
			nextFrontier = append(nextFrontier, successors...)
		}
		frontier = nextFrontier
		t.Logf("depth %d: %d search states, %d cluster states", depth, len(s.visited), len(s.clusters))
	}
	return nil
}

func TestExhaustiveSearch(t *testing.T) {
	t.Parallel()
	searches := map[string]searchBounds{
		"3 members, restart and wipe": {Members: 3, Depth: 8, actionCounts: actionCounts{Restarts: 1, Wipes: 1, Elections: 1}}, // fails in 2190ad8
		"3 members, rollback":         {Members: 3, Depth: 9, actionCounts: actionCounts{Copies: 1, Writes: 1, Elections: 1}},
		"3 members, delayed messages": {Members: 3, Depth: 8, actionCounts: actionCounts{Wipes: 1, Writes: 1, Elections: 1, Interruptions: 1}},
		"5 members, wipe":             {Members: 5, Depth: 6, PausesPairs: true, actionCounts: actionCounts{Wipes: 1, Writes: 1, Elections: 1}},
		"5 members, all faults":       {Members: 5, Depth: 3, actionCounts: actionCounts{Restarts: 1, Copies: 1, Wipes: 2, Writes: 1, Elections: 1}},
		// The following searches fail in 6429855.
		"3 members, move and wipe":                {Members: 3, Depth: 6, MovedMember: 1, actionCounts: actionCounts{Moves: 1, Wipes: 1, Writes: 1, Elections: 1}},
		"3 members, the leader moves and returns": {Members: 3, Depth: 6, actionCounts: actionCounts{Moves: 2, Wipes: 1, Elections: 1}},
		"3 members, return after reconfiguration": {Members: 3, Depth: 8, MovedMember: 1, StartsReconfigured: true, actionCounts: actionCounts{Moves: 1, Elections: 1}},
		"3 members, restores":                     {Members: 3, Depth: 5, actionCounts: actionCounts{Copies: 1, Restores: 2, Writes: 1, Elections: 1}},
		"5 members, restore":                      {Members: 5, Depth: 4, PausesPairs: true, actionCounts: actionCounts{Restarts: 1, Copies: 1, Restores: 1}},
		// The following searches fail in f7c0453.
		"3 members, outdated addresses":   {Members: 3, Depth: 6, MovedMember: 1, StartsReconfigured: true, actionCounts: actionCounts{Redirects: 1, Wipes: 1, Writes: 1, Elections: 1}},
		"3 members, return after restore": {Members: 3, Depth: 6, StartsRestored: true, actionCounts: actionCounts{Moves: 1, Redirects: 1, Writes: 1, Elections: 1}},
	}
	if *customBounds != "" {
		var bounds searchBounds
		require.NoError(t, json.Unmarshal([]byte(*customBounds), &bounds))
		searches = map[string]searchBounds{"custom": bounds}
	}
	for name, bounds := range searches {
		t.Run(name, func(t *testing.T) { require.NoError(t, findViolation(t, bounds)) })
	}
}

func TestExhaustiveSearchFindsTheLossAfterTrustingAnOldDisk(t *testing.T) {
	t.Parallel()
	bounds := searchBounds{Members: 3, Depth: 8, actionCounts: actionCounts{Restarts: 1, Copies: 1, Writes: 1, Elections: 1}, TrustsFaultyDisks: true}
	require.ErrorIs(t, findViolation(t, bounds), errLostEntry)
}

// These schedules lose a write in 2190ad8, and are too long for a quick search. A step that
// would make a majority of the disks faulty is skipped.
func TestKnownSchedulesLoseNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		memberCount int
		schedule    string
	}{
		"the copy of a disk has a fence record": {3, "kill 2,copy 1,start 2,rollback 1,pause 1,write 0,kill 2,wipe 0,resume 1,elect 1"},
		"a trusted start ignores a fence":       {3, "kill 2,kill 1,trust 0,trust 2,elect 0,copy 0,write 0,kill 2,rollback 0,start 1,elect 0"},
		// Member 1 has the report of member 2 from before that caught up, and of member 0 from after its wipe.
		"reports of different times": {5, "pause 3,pause 4,write 0,pause 0,resume 3,resume 4,pause 2,wipe 1,wipe 2," +
			"pause 1,pause 3,pause 4,resume 0,pause 2,wipe 0,resume 1,resume 3,resume 4,elect 3"},
	} {
		t.Run(name, func(t *testing.T) {
			bounds := searchBounds{Members: test.memberCount}
			c := newSimulatedCluster(t, bounds)
			var lastCopy action
			for text := range strings.SplitSeq(test.schedule, ",") {
				for _, step := range bounds.listActions(&c.clusterState, lastCopy, text[len(text)-1]-'0') {
					if step.String() != text {
						continue
					}
					if c.applyAction(step); step.kind == actionCopy {
						lastCopy = step
					}
				}
			}
			c.checkRecovery()
			require.NoError(t, c.err)
		})
	}
}
