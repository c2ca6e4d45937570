package replica

import (
	"context"
	"errors"
	"syscall"
	"time"
)

const (
	// fenceDelayTicks is how long a member must be silent before it is fenced out. If it is
	// only cut off, a fence keeps it from replacing a witness that fails before it returns.
	fenceDelayTicks = 600
	// closeFenceTimeout covers the detection of a silent member, and an election that lets the witness catch up.
	closeFenceTimeout = keepaliveTimeout + readTimeout
	fencePollInterval = 5 * time.Millisecond
)

var errFencePending = errors.New("the witness has not stored the fence")

// fence lets one of three members restart while another is down.
//
// A member fences out the third by exchanging no Raft message with it, until the second,
// its witness, confirms that it has no record of the fence. The witness records the fence
// once its term and log have reached the member's. While that record exists, every quorum
// with the member includes the witness. So the witness's report alone covers all that the
// member may forget in a restart, and makes it continue the fence.
//
// Each remote has one fence value, for both roles.
type fence struct {
	// isActive is true while this member fences out the third, with the remote as its witness.
	isActive bool
	// requestSequence is that of the last query that asked the witness for a record.
	requestSequence uint64
	// isConfirmed is true if the witness's last report had the record.
	isConfirmed bool

	// isWitness is true while this member's store has the record of the remote's fence.
	isWitness bool
}

// getThirdMember returns the remote other than member id. It returns nil unless there are three members.
func (l *loop) getThirdMember(id uint64) *remote {
	for otherID, other := range l.remotes {
		if len(l.remotes) == 2 && otherID != id {
			return other
		}
	}
	return nil
}

func (l *loop) isFencedOut(id uint64) bool {
	witness := l.getThirdMember(id)
	return witness != nil && witness.fence.isActive
}

// needsFence reports whether to fence out the third member. If that member's process has
// stopped, or this one is stopping, a fence costs nothing: a start needs the witness anyway.
func (l *loop) needsFence(witnessID uint64) bool {
	witness, third := l.remotes[witnessID], l.getThirdMember(witnessID)
	if third == nil || third.link.isOpen() || !witness.link.isOpen() || !l.recovery.hasTarget {
		return false
	}
	isSilent := third.dialErr != nil && l.tickCount-third.disconnectedTick >= fenceDelayTicks
	return witness.fence.isActive || l.isClosing || isSilent || errors.Is(third.dialErr, syscall.ECONNREFUSED)
}

// updateFence applies the witness's report.
func (f *fence) updateFence(received report) {
	f.isConfirmed = received.IsWitness
	// A release without fences reports sequence 0, and never records one.
	isFinal := received.Sequence > f.requestSequence || received.Sequence == 0
	f.isActive = received.IsWitness || f.isActive && !isFinal
}

// allowsRecord reports whether a witness in term, whose log ends at last, may have the record after received.
func (f *fence) allowsRecord(received query, term uint64, last position) bool {
	if f.isWitness {
		return received.IsFencing || received.IsStarting
	}
	return received.IsFencing && term >= received.Term && !last.isBefore(received.Last)
}

// updateWitness stores or deletes the record of member id's fence.
func (l *loop) updateWitness(id uint64, received query) error {
	state, third := &l.remotes[id].fence, l.getThirdMember(id)
	isWitness := third != nil && !third.link.isOpen() && state.allowsRecord(received, l.raft.BasicStatus().GetTerm(), l.log.last)
	if isWitness == state.isWitness {
		return nil
	}
	state.isWitness = isWitness
	return l.db.saveRecord(makeNumberKey(prefixWitness, id), isWitness)
}

// awaitFence precedes a clean stop. It waits until each other member has answered or is
// disconnected and, if one is disconnected, until the witness has recorded a fence.
func (i *incarnation) awaitFence() {
	ctx, cancel := context.WithTimeout(i.ctx, closeFenceTimeout)
	defer cancel()
	requestFence := func(l *loop, result chan<- error) {
		var err error
		for id, witness := range l.remotes {
			witness.needsReport = witness.needsReport || !l.isClosing && l.getThirdMember(id) != nil
			if witness.needsReport && witness.link.isOpen() || l.needsFence(id) && !witness.fence.isConfirmed {
				err = errors.Join(errFencePending, l.requestReport(id))
			}
		}
		l.isClosing = true
		result <- err
	}
	for !i.fs.isFull() && errors.Is(i.awaitResult(ctx, requestFence), errFencePending) {
		if !waitForDuration(ctx, fencePollInterval) {
			return
		}
	}
}
