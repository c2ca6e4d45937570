package replica

import (
	"bytes"
	"errors"
	"slices"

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

// receiveView merges the view in a query or report of sender. It is nil from an earlier
// release. If it shows that the sending process was replaced, sender.link becomes nil.
func (l *loop) receiveView(sender *remote, received *clusterView) error {
	if err := l.processReady(); err != nil || received == nil { // log.last must include every received entry
		sender.hasCurrentView = true
		return err
	}
	own := l.view
	if areDifferentClusters(own.ClusterID, received.ClusterID) {
		if sender.hasCurrentView = false; l.log.clusterID != 0 {
			return nil
		}
		own = clusterView{} // a process of another cluster reached this empty member first
	}
	if err := received.Restore.checkPosition(l.log.last); err != nil {
		return err
	}
	err := l.mergeView(own, *received)
	sender.hasCurrentView = received.includesView(l.view)
	return err
}

// receiveUnlinkedFrame handles a frame of a process that has not answered at its member's
// address. That address may be outdated, so the move that leads to the sender counts. Nothing
// else does, because a replaced process can outlive a restore that has voided its moves.
func (l *loop) receiveUnlinkedFrame(received frame) error {
	var decoded query
	hasView := received.kind == frameQuery && codec.Unmarshal(received.payload, &decoded) == nil && decoded.View != nil
	if !hasView || decoded.MovedID == 0 || areDifferentClusters(l.view.ClusterID, decoded.View.ClusterID) {
		return nil
	}
	moves := map[uint64]memberMove{decoded.MovedID: decoded.View.Moves[decoded.MovedID]}
	return l.mergeView(l.view, clusterView{ClusterID: decoded.View.ClusterID, Moves: moves})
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
	if err := l.db.saveRecord([]byte(keyView), view); err != nil || isUnchanged {
		return err
	}
	for _, remote := range l.remotes {
		remote.hasCurrentView = false
	}
	l.recovery.startRound()
	l.updateAddresses()
	return errors.Join(l.discardVotes(), l.applyOwnMove(previous.Moves[l.recovery.ownID]), l.adoptRestoredTerm(), l.pollMembers())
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
// A new override needs no such step: a process that the move has replaced is still without a target.
func (l *loop) applyOwnMove(previous memberMove) error {
	if l.view.Moves[l.recovery.ownID].Record == previous.Record || !l.recovery.hasTarget || len(l.remotes) == 0 {
		return nil
	}
	l.config.Logger.Warn("this member has a new address; the process serves again only if the others reach it there", "address", l.getMemberAddress(l.config.Name))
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
