package replica

import (
	"go.etcd.io/raft/v3"

	"gossipmap/internal/platform/codec"
)

// query requests a report.
type query struct {
	// Sequence is recovery.round of the incarnation IncarnationID.
	IncarnationID, Sequence uint64
	AppliedIndex            uint64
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
}

// pollMembers runs at each tick. A member that has caught up only repeats the comparison of contents.
func (l *loop) pollMembers() error {
	isDue := !l.isCaughtUp || l.tickCount%electionTicks == 0
	for _, remote := range l.remotes {
		if !isDue && remote.comparison == contentsCompatible {
			continue
		}
		if err := l.requestReport(remote); err != nil {
			return err
		}
	}
	return nil
}

func (l *loop) requestReport(from *remote) error {
	return from.sendControlFrame(frameQuery, query{l.id, l.recovery.round, l.log.applied.Index})
}

func (l *loop) answerQuery(id uint64, received query) error {
	if err := l.processReady(); err != nil { // a report states durable values
		return err
	}
	status, commonIndex := l.raft.BasicStatus(), min(received.AppliedIndex, l.log.applied.Index)
	common, err := l.log.getCheckpoint(commonIndex)
	if err != nil {
		return err
	}
	return l.remotes[id].sendControlFrame(frameReport, report{
		Sequence: received.Sequence, Term: max(status.GetTerm(), l.recovery.restoredTerm), Last: l.log.last,
		IsRecovered: l.recovery.isReachedBy(l.log.last), IsLeader: status.RaftState == raft.StateLeader,
		CheckpointIndex: commonIndex, Checkpoint: &common,
	})
}

func (l *loop) applyReport(id uint64, received report) error {
	if err := l.compareContents(id, received); err != nil {
		return err
	}
	return l.raiseTerm(l.recovery.addReport(id, received, l.log.last))
}

// sendControlFrame sends value or drops it. pollMembers repeats the queries.
func (r *remote) sendControlFrame(kind frameKind, value any) error {
	payload, err := codec.Marshal(value)
	if err == nil {
		r.link.sendFrame(frame{kind, payload})
	}
	return err
}
