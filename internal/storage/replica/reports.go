package replica

import (
	"errors"

	"go.etcd.io/raft/v3"

	"gossipmap/internal/platform/codec"
)

// query requests a report.
type query struct {
	// Sequence is recovery.round of the incarnation IncarnationID.
	IncarnationID, Sequence uint64
	AppliedIndex            uint64
	// View and Claim are as in report.
	View  *clusterView
	Claim *nameClaim
	// MovedID is the sender's Raft ID if it has moved and has evidence that it is not replaced, and otherwise 0.
	MovedID uint64
}

// report is a member's durable state at some time after it received a query.
type report struct {
	// Sequence is that of the query.
	Sequence uint64
	Term     uint64
	Last     position
	// IsRecovered is true if the sender's log has reached its own recovery target.
	IsRecovered bool
	IsLeader    bool
	// Checkpoint is that of CheckpointIndex, the last entry that both members have
	// applied. It is nil from a member whose store has format version 2.
	CheckpointIndex uint64
	Checkpoint      *checkpoint
	// View is nil from a release without views, which sends none of the following fields.
	View *clusterView
	// HasTarget is true if the sender takes part in Raft.
	HasTarget bool
	// RestoredTerm is recovery.restoredTerm.
	RestoredTerm uint64
	// Claim is the sender's. It is nil from a release without claims, which sends no LinkedIDs.
	Claim *nameClaim
	// LinkedIDs has Claim.IncarnationID of the process that the sender reaches as each member, by Raft ID.
	LinkedIDs map[uint64]uint64
	// ConfirmedIDs has the Raft IDs of the members with an active override whose process with the
	// latest claim the sender reaches at the address of the move. Earlier releases send none.
	ConfirmedIDs []uint64 `cbor:",omitempty"`

	// lacksLatestClaim is set by the receiver.
	lacksLatestClaim bool
}

func (r report) getClusterID() uint64 {
	if r.View == nil {
		return 0
	}
	return r.View.ClusterID
}

// pollMembers runs at each tick. A member that has caught up only repeats the comparison of contents.
func (l *loop) pollMembers() error {
	isDue := !l.isCaughtUp || l.tickCount%electionTicks == 0
	for _, remote := range l.remotes {
		if !isDue && remote.hasCurrentView && remote.comparison == contentsCompatible {
			continue
		}
		if err := l.requestReport(remote); err != nil {
			return err
		}
	}
	return nil
}

func (l *loop) requestReport(from *remote) error {
	return from.sendControlFrame(frameQuery, query{l.id, l.recovery.round, l.log.applied.Index, &l.view, &l.claim, l.getMovedID()})
}

func (l *loop) answerQuery(id uint64, received query) error {
	if err := l.receiveView(l.remotes[id], received.View, received.Claim); err != nil {
		return err
	}
	if err := l.processReady(); err != nil { // a report states durable values
		return err
	}
	status, commonIndex := l.raft.BasicStatus(), min(received.AppliedIndex, l.log.applied.Index)
	common, err := l.log.getCheckpoint(commonIndex)
	if err != nil {
		return err
	}
	return l.remotes[id].sendControlFrame(frameReport, report{
		Sequence: received.Sequence, Term: status.GetTerm(), Last: l.log.last,
		IsRecovered: l.recovery.isReachedBy(l.log.last), IsLeader: status.RaftState == raft.StateLeader,
		CheckpointIndex: commonIndex, Checkpoint: &common,
		View: &l.view, HasTarget: l.recovery.hasTarget, RestoredTerm: l.recovery.restoredTerm,
		Claim: &l.claim, LinkedIDs: l.getLinkedIDs(), ConfirmedIDs: l.listConfirmedIDs(),
	})
}

func (l *loop) applyReport(id uint64, received report) error {
	if err := l.receiveView(l.remotes[id], received.View, received.Claim); err != nil || l.remotes[id].link == nil {
		return err
	}
	if err := l.compareContents(id, received); err != nil {
		return err
	}
	if received.lacksLatestClaim = !l.view.isLatestClaim(id, received.Claim); !received.lacksLatestClaim {
		if received.Sequence == l.recovery.round {
			l.remotes[id].confirmedIDs = received.ConfirmedIDs
		}
		if err := errors.Join(l.confirmMove(id), l.revokeUnusedOverrides()); err != nil {
			return err
		}
	}
	minimumTerm := l.recovery.addReport(id, received, l.log.last)
	if l.recovery.needsClaim && l.recovery.isSufficientSet(l.recovery.summarizeReports()) {
		return l.claimName(l.view)
	}
	return errors.Join(l.raiseTerm(minimumTerm), l.saveTarget(), l.applyRestoreDecision())
}

// sendControlFrame sends value or drops it. pollMembers repeats the queries.
func (r *remote) sendControlFrame(kind frameKind, value any) error {
	payload, err := codec.Marshal(value)
	if err == nil {
		r.link.sendFrame(frame{kind, payload})
	}
	return err
}
