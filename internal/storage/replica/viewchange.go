package replica

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"gossipmap/internal/platform/codec"
)

// refreshView adds the applied entries to the view. Those of a backup are left out until
// its restore is decided, because a restore voids their moves.
func (l *loop) refreshView() error {
	l.isViewStale = false
	if l.recovery.restoredTerm > 0 {
		return nil
	}
	view, err := readView(l.db, l.names, l.raft.BasicStatus().GetTerm())
	if err != nil {
		return err
	}
	return l.adoptView(view)
}

// receiveView merges the view in a query or report of sender. It and claim can be nil from an
// earlier release. If it shows that the sender's member has moved, sender.link becomes nil.
func (l *loop) receiveView(sender *remote, received *clusterView, claim *nameClaim) error {
	sender.claim = claim
	if err := l.processReady(); err != nil || received == nil { // log.last must include every received entry
		sender.hasCurrentView = true
		return err
	}
	own := l.view
	sender.clusterID = received.ClusterID
	if areDifferentClusters(own.ClusterID, received.ClusterID) {
		if sender.hasCurrentView = false; l.log.clusterID != 0 || l.countLinksToCluster(received.ClusterID) <= l.countLinksToCluster(own.ClusterID) {
			return nil
		}
		own = clusterView{} // a process of another cluster reached this empty member first
	}
	if err := received.Restore.checkPosition(l.log.last); err != nil {
		return err
	}
	err := l.mergeView(own, *received)
	// Revisions select only the address to dial, and a sender of an earlier release cannot confirm them.
	expected := l.view.omitRevisions()
	if claim == nil { // an earlier release stores no claims
		expected.Claims = nil
	}
	sender.hasCurrentView = received.includesView(expected)
	return err
}

func (l *loop) countLinksToCluster(clusterID uint64) int {
	return len(l.listRemoteNames(func(id uint64) bool { return l.remotes[id].link.isOpen() && l.remotes[id].clusterID == clusterID }))
}

// receiveUnlinkedFrame handles a frame of a process that has not answered at its member's
// address. That address may be outdated, so the move that leads to the sender counts, as does one back
// to a configured address. Nothing else does, because a replaced process can outlive a restore that has voided its moves.
func (l *loop) receiveUnlinkedFrame(received frame) error {
	var decoded query
	hasView := received.kind == frameQuery && codec.Unmarshal(received.payload, &decoded) == nil && decoded.View != nil
	if !hasView || areDifferentClusters(l.view.ClusterID, decoded.View.ClusterID) {
		return nil
	}
	moves := maps.Clone(decoded.View.Moves)
	maps.DeleteFunc(moves, func(id uint64, move memberMove) bool {
		return id != decoded.MovedID && !l.isMoveToConfiguredAddress(id, move)
	})
	if len(moves) == 0 {
		return nil
	}
	return l.mergeView(l.view, clusterView{ClusterID: decoded.View.ClusterID, Moves: moves})
}

// isMoveToConfiguredAddress reports whether move returns remote id to its address in Config.Members, which the view overrides.
func (l *loop) isMoveToConfiguredAddress(id uint64, move memberMove) bool {
	remote := l.remotes[id]
	if remote == nil {
		return false
	}
	configured := l.config.Members[l.names.getName(id)]
	return remote.address != configured && move.selectAddress(configured) == configured
}

// getMovedID returns query.MovedID. No majority answers a replaced process on a new connection.
func (l *loop) getMovedID() uint64 {
	if _, hasMoved := l.view.Moves[l.recovery.ownID]; !hasMoved {
		return 0
	}
	answering := l.listRemoteNames(func(id uint64) bool {
		return l.remotes[id].link.isOpen() && l.remotes[id].comparison == contentsCompatible
	})
	if 1+len(answering) <= len(l.names)/2 && !l.isCurrentOfTwo() {
		return 0
	}
	return l.recovery.ownID
}

// isCurrentOfTwo reports whether this is one of two members and cannot have been replaced.
// Each commit needs it, so such a move would be an unapplied entry, or have discarded its target.
func (l *loop) isCurrentOfTwo() bool {
	if len(l.names) != 2 || !l.recovery.isReachedBy(l.log.last) {
		return false
	}
	entries, err := l.log.Entries(l.log.applied.Index+1, l.log.last.Index+1, maxApplyBytes)
	return err == nil && l.log.applied.Index+uint64(len(entries)) == l.log.last.Index &&
		!slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
			return bytes.Contains(entry.GetData(), []byte(prefixAddress+l.config.Name))
		})
}

func (l *loop) mergeView(own, received clusterView) error {
	return l.adoptView(mergeViews(l.raft.BasicStatus().GetTerm(), own, received))
}

// adoptView saves view, and discards all that the member has counted under the previous one.
func (l *loop) adoptView(view clusterView) error {
	previous := l.view
	isUnchanged := previous.includesView(view) && view.includesView(previous)
	if isUnchanged && previous.ClusterID == view.ClusterID {
		return nil
	}
	l.view = view
	l.updateClaimState()
	if err := l.saveView(); err != nil || isUnchanged {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(l.remotes)) {
		l.remotes[id].hasCurrentView, l.remotes[id].confirmedIDs = false, nil
		if view.Claims[id] != previous.Claims[id] {
			l.resetProgress(id)
		}
	}
	l.recovery.startRound()
	l.updateAddresses()
	return errors.Join(l.discardVotes(), l.applyOwnMove(previous.Moves[l.recovery.ownID]), l.adoptRestoredTerm(), l.pollMembers())
}

func (l *loop) saveView() error {
	return l.db.commitChanges(pebble.Sync, func(batch *pebble.Batch) error {
		return errors.Join(setRecord(batch, []byte(keyView), l.view), setRecord(batch, []byte(keyClaim), l.savedClaim))
	})
}

// discardVotes restarts a campaign, which may have the vote of a replaced process.
func (l *loop) discardVotes() error {
	if state := l.raft.BasicStatus().RaftState; state != raft.StateCandidate && state != raft.StatePreCandidate {
		return nil
	}
	return l.raft.Campaign()
}

// applyOwnMove applies the restart rule after every move of this member's name. The process cannot
// tell whether another had the name meanwhile, whose votes and entries it lacks as an old disk does.
// The same holds once a later claim or a restore has voided the claim of this process.
func (l *loop) applyOwnMove(previous memberMove) error {
	keepsName := l.view.Moves[l.recovery.ownID].Record == previous.Record && !l.recovery.needsClaim
	if keepsName || !l.recovery.hasTarget || len(l.remotes) == 0 {
		return nil
	}
	l.config.Logger.Warn("this member was moved, replaced or restored; the process serves again only if the others reach it",
		"address", l.getMemberAddress(l.config.Name))
	l.recovery.hasTarget, l.recovery.isComplete, l.isCaughtUp, l.catchUpIndex = false, false, false, 0
	if status := l.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		return l.raiseTerm(status.GetTerm() + 1)
	}
	return l.raft.ForgetLeader()
}

// adoptRestoredTerm keeps a member that knows of a restore from extending the discarded history.
// A store whose own restore is undecided must stay without a voteRecord. An empty one may have the
// view of another cluster, so it takes its term only from a sufficient set of reports.
func (l *loop) adoptRestoredTerm() error {
	if l.recovery.restoredTerm > 0 || l.log.last.Index == 0 {
		return nil
	}
	return l.raiseTerm(l.view.Restore.Term)
}
