package replica

import (
	"go.etcd.io/raft/v3"

	"gossipmap/internal/platform/codec"
)

// query requests a report. A release without fences sends an empty one.
type query struct {
	// Sequence orders the queries of the sender's incarnation, from 1.
	IncarnationID, Sequence uint64
	// IsStarting is true while the sender has no recovery target.
	IsStarting bool
	// IsFencing asks the receiver to be the witness of a fence, once it has reached Term and Last.
	IsFencing bool
	Term      uint64
	Last      position
}

// report is a member's durable state at some time after the receiver started.
type report struct {
	// Sequence is that of the query.
	Sequence uint64
	Term     uint64
	Last     position
	// IsRecovered is true if the sender's log has reached its own recovery target.
	IsRecovered bool
	IsLeader    bool
	// IsWitness is true if the sender has the record of the receiver's fence.
	IsWitness bool
}

// requestReport queries member id if the restart rule or a fence needs its report.
func (l *loop) requestReport(id uint64) error {
	remote, isFencing := l.remotes[id], l.needsFence(id)
	if !isFencing && !remote.fence.isActive && !remote.needsReport && l.recovery.isReachedBy(l.log.last) {
		return nil
	}
	l.queryCount++
	if isFencing {
		remote.fence.isActive, remote.fence.requestSequence = true, l.queryCount
	}
	last := l.log.last
	if last.isBefore(l.recovery.target) {
		last = l.recovery.target
	}
	return remote.sendControlFrame(frameQuery, query{
		IncarnationID: l.id, Sequence: l.queryCount, IsStarting: !l.recovery.hasTarget,
		IsFencing: isFencing, Term: l.raft.BasicStatus().GetTerm(), Last: last,
	})
}

func (l *loop) answerQuery(id uint64, received query) error {
	remote := l.remotes[id]
	if received.IncarnationID == remote.lastQuery.IncarnationID && received.Sequence < remote.lastQuery.Sequence {
		return nil // it was delayed on an earlier connection
	}
	remote.lastQuery = received
	if remote.fence.isWitness && !l.getThirdMember(id).hasDialResult() {
		return nil // if the third member is running, its report must count
	}
	if err := l.processReady(); err != nil { // a report states durable values
		return err
	}
	if err := l.updateWitness(id, received); err != nil {
		return err
	}
	status := l.raft.BasicStatus()
	return remote.sendControlFrame(frameReport, report{
		Sequence: received.Sequence, Term: max(status.GetTerm(), l.recovery.restoredTerm), Last: l.log.last,
		IsRecovered: l.recovery.isReachedBy(l.log.last), IsLeader: status.RaftState == raft.StateLeader, IsWitness: remote.fence.isWitness,
	})
}

func (l *loop) applyReport(id uint64, received report) error {
	l.remotes[id].needsReport = false
	l.remotes[id].fence.updateFence(received)
	return l.raiseTerm(l.recovery.addReport(id, received))
}

// sendControlFrame sends value or drops it. The loop repeats its queries at each tick.
func (r *remote) sendControlFrame(kind frameKind, value any) error {
	payload, err := codec.Marshal(value)
	if err == nil {
		r.link.sendFrame(frame{kind, payload})
	}
	return err
}
