package replica

import (
	"errors"

	"go.etcd.io/raft/v3"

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
func (l *loop) receiveView(sender *remote, received *clusterView, senderHasTarget bool) error {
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
	err := l.mergeView(own, *received, senderHasTarget)
	sender.hasCurrentView = received.includesView(l.view)
	return err
}

// receiveUnlinkedFrame handles a frame of a process that has not answered at its member's
// address. That address may be outdated, so the moves in a query count. Nothing else does.
func (l *loop) receiveUnlinkedFrame(received frame) error {
	var decoded query
	hasView := received.kind == frameQuery && codec.Unmarshal(received.payload, &decoded) == nil && decoded.View != nil
	if !hasView || len(decoded.View.Moves) == 0 || areDifferentClusters(l.view.ClusterID, decoded.View.ClusterID) {
		return nil
	}
	return l.mergeView(l.view, clusterView{ClusterID: decoded.View.ClusterID, Moves: decoded.View.Moves}, decoded.HasTarget)
}

func (l *loop) mergeView(own, received clusterView, senderHasTarget bool) error {
	if l.recovery.restoredTerm > 0 && !senderHasTarget {
		received.Moves = nil // only a running cluster can redirect a restored member
	}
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

// applyOwnMove applies the restart rule again if another process may have had this member's
// name since previous. A later move can return the name to this process, which then lacks
// the other's votes and entries as an old disk does.
func (l *loop) applyOwnMove(previous memberMove) error {
	move, configured := l.view.Moves[l.recovery.ownID], l.config.Members[l.config.Name]
	isRepeated := move.Record.CommandID == previous.Record.CommandID+1 && len(move.Overrides) == 0 &&
		move.Record.Address == previous.selectAddress(configured)
	if move.isEqual(previous) || isRepeated || !l.recovery.hasTarget || len(l.remotes) == 0 {
		return nil
	}
	l.config.Logger.Warn("this member has a new address; the process serves again only if the others reach it there", "address", move.selectAddress(configured))
	l.recovery.hasTarget, l.recovery.isComplete, l.isCaughtUp, l.catchUpIndex = false, false, false, 0
	if status := l.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		return l.raiseTerm(status.GetTerm() + 1)
	}
	return l.raft.ForgetLeader()
}

// adoptRestoredTerm keeps a member that knows of a restore from extending the discarded history.
// A store whose own restore is undecided must stay without a voteRecord.
func (l *loop) adoptRestoredTerm() error {
	if l.recovery.restoredTerm > 0 {
		return nil
	}
	return l.raiseTerm(l.view.Restore.Term)
}
