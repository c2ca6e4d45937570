package replica

import (
	"context"
	"errors"
	"time"

	"gossipmap/internal/storage/membership"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	heartbeatTicks = 2
	electionTicks  = 18
	// waitWarningTicks is the interval between warnings that the restart rule lacks reports.
	waitWarningTicks = 200

	maxAppendBytes      = 1 << 20
	maxApplyBytes       = 8 << 20
	maxInflightBytes    = 32 << 20
	maxInflightMessages = 512
	maxUncommittedBytes = 256 << 20
)

// loop owns the Raft state. Only the goroutine in processEvents calls its methods.
type loop struct {
	*incarnation
	shared   *sharedState
	log      *raftLog
	raft     *raft.RawNode
	recovery recovery
	remotes  map[uint64]*remote
	// view is the value of keyView. isViewStale is true if it may lack an applied move.
	view        clusterView
	isViewStale bool
	// memberRecords has the stored records by Raft ID.
	memberRecords map[uint64]memberRecord
	// claim is that of this process. savedClaim is the value of keyClaim.
	claim, savedClaim nameClaim
	// isDiskTrusted is true from a start with Config.TrustDisk on a replaced store until its next claim.
	isDiskTrusted bool
	// savedTarget is the value of keyTarget.
	savedTarget position

	tickCount uint64
	// catchUpIndex is the index from which a majority must have equal contents before isCaughtUp is set, or 0.
	catchUpIndex uint64
	isCaughtUp   bool
	// writes maps the command IDs of the current leadership to their callers.
	writes map[uint64]chan<- error
	reads  readQueue
	// received holds a transferred state while Raft decides whether to install it.
	received *stagedTables
}

func newLoop(opened *incarnation, shared *sharedState) (*loop, error) {
	l := &loop{
		incarnation: opened, shared: shared,
		recovery: recovery{ownID: opened.names.getID(opened.config.Name), memberCount: len(opened.names), reports: make(map[uint64]report)},
		remotes:  make(map[uint64]*remote), writes: make(map[uint64]chan<- error),
	}
	var err error
	if l.log, err = openRaftLog(l.db, l.names); err != nil {
		return nil, err
	}
	l.raft, err = raft.NewRawNode(&raft.Config{
		ID: l.names.getID(l.config.Name), Storage: l.log, Applied: l.log.applied.Index,
		HeartbeatTick: heartbeatTicks, ElectionTick: electionTicks,
		PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxCommittedSizePerReady: maxApplyBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		Logger: libraryLogger{l.config.Logger, func(message string) { panic(message) }},
	})
	if err != nil {
		return nil, err
	}
	l.savedTarget, err = getRecord[position](l.db, []byte(keyTarget))
	return l, errors.Join(err, l.loadMembers())
}

// processEvents runs until the incarnation ends, and returns the reason.
func (l *loop) processEvents() (err error) {
	defer recoverError(&err)
	ticker := time.NewTicker(l.config.TickInterval)
	defer ticker.Stop()
	err = l.adoptRestoredTerm()
	if len(l.remotes) == 0 {
		l.closeDialed()
		err = errors.Join(err, l.applyRestoreDecision(), l.raft.Campaign())
	}
	for err == nil {
		l.updateDialers()
		l.awaitDiskSpace()
		if err = l.handleEvents(ticker.C); err == nil {
			l.requestReadIndex()
			err = l.processReady()
		}
	}
	return err
}

// awaitDiskSpace pauses the loop while any write is blocked. If only a compaction
// were blocked, the member could otherwise be elected although it refuses reads.
func (l *loop) awaitDiskSpace() {
	for l.fs.isFull() && l.ctx.Err() == nil {
		l.shared.revokeLeadership(errDiskFull)
		waitForDuration(l.ctx, diskFullRetryInterval)
	}
}

// handleEvents waits for work unless Raft has some, and then handles all queued
// events, so that the writes among them share one fsync.
func (l *loop) handleEvents(ticks <-chan time.Time) error {
	var err error
	var immediate chan struct{}
	if l.raft.HasReady() {
		immediate = make(chan struct{})
		close(immediate)
	}
	select {
	case <-l.ctx.Done():
		return context.Cause(l.ctx)
	case <-ticks:
		err = l.handleTick()
	case handle := <-l.events:
		err = handle(l)
	case <-immediate:
	}
	for remaining := len(l.events); remaining > 0 && err == nil; remaining-- {
		err = (<-l.events)(l)
	}
	return err
}

// handleTick advances Raft's clock. Ticks that elapse while the process is
// stalled are dropped, so a stall of the whole machine causes no election.
func (l *loop) handleTick() error {
	l.tickCount++
	l.alternateAddresses()
	if l.recovery.hasTarget {
		l.raft.Tick()
	}
	if l.tickCount%waitWarningTicks == 0 {
		if names := l.listAwaitedMembers(); len(names) > 0 {
			l.config.Logger.Warn("waiting for other members", "members", names, "remedy", membership.WaitRemedy)
			l.warnOfUncountedReports(names)
		} else if !l.recovery.hasTarget && l.recovery.requiresData {
			l.config.Logger.Warn("the store was corrupt, and no other member has data", "remedy", "restore a backup")
		}
	}
	if err := l.pollMembers(); err != nil {
		return err
	}
	l.retryReads()
	if l.tickCount%electionTicks != 0 {
		return nil
	}
	return l.refreshView()
}

// processReady performs one round of Raft's output: persist, send, apply.
func (l *loop) processReady() error {
	for _, remote := range l.remotes {
		remote.hasHeartbeatResponse = false
	}
	if !l.raft.HasReady() {
		return l.updateRole()
	}
	ready := l.raft.Ready()
	// A leader replicates entries in parallel with its own fsync (Raft thesis, 10.2.1).
	var afterSync []*raftpb.Message
	for _, message := range ready.Messages {
		if kind := message.GetType(); kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat {
			l.sendMessage(message)
		} else {
			afterSync = append(afterSync, message)
		}
	}
	if err := l.persistReady(&ready); err != nil {
		return err
	}
	for _, message := range afterSync {
		l.sendMessage(message)
	}
	if err := l.applyEntries(ready.CommittedEntries); err != nil {
		return err
	}
	l.reads.completeBatches(ready.ReadStates, l.log.applied.Index)
	l.raft.Advance(ready)
	l.reportDroppedMessages()
	if l.isViewStale || !raft.IsEmptySnap(ready.Snapshot) {
		if err := l.refreshView(); err != nil {
			return err
		}
	}
	if err := l.updateRole(); err != nil || l.isTransferring() {
		return err // the receiver of a transfer needs the entries that follow it
	}
	return l.log.compactEntries(l.config.LogRetentionBytes)
}

func (l *loop) persistReady(ready *raft.Ready) error {
	if !raft.IsEmptySnap(ready.Snapshot) {
		// The stored term must never be below the term of the stored log.
		if err := l.log.saveEntries(ready.HardState, nil); err != nil {
			return err
		}
		if err := errors.Join(l.db.installTables(l.ctx, l.received), l.log.loadState()); err != nil {
			return err
		}
		l.config.Logger.Info("installed the leader's state", "index", l.log.applied.Index)
	}
	if !ready.MustSync {
		return nil
	}
	if err := l.log.saveEntries(ready.HardState, ready.Entries); err != nil || l.watermark == nil {
		return err
	}
	return l.watermark.saveIndex(l.log.last.Index)
}

// updateRole publishes the status, and grants or revokes the leadership.
func (l *loop) updateRole() error {
	status := l.raft.BasicStatus()
	term := status.GetTerm()
	isCurrent := status.Lead != raft.None && l.log.applied.Term == term
	l.updateCaughtUp(isCurrent)
	l.publishStatus(status.Lead, term)

	leadership, _ := l.shared.getLeadership()
	switch {
	case status.RaftState != raft.StateLeader:
		l.shared.revokeLeadership(ErrNotLeader)
		l.cancelTransfers()
	case leadership != nil && leadership.Term == term:
		if leadership.Context.Err() != nil { // revoked while the disk was full
			return l.raiseTerm(term + 1)
		}
	case isCurrent && l.isCaughtUp:
		l.shared.revokeLeadership(ErrNotLeader)
		clear(l.writes)
		l.shared.grantLeadership(l.ctx, term)
	}
	return nil
}

// raiseTerm makes the member a follower in term, unless it has reached that term.
func (l *loop) raiseTerm(term uint64) error {
	status := l.raft.BasicStatus()
	if term <= status.GetTerm() {
		return nil
	}
	// Raft adopts the term of any response, and a follower ignores its content.
	return l.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &status.ID, To: &status.ID, Term: &term})
}
