package replica

import "go.etcd.io/raft/v3/raftpb"

// report is a member's durable state at some time after the receiver started.
type report struct {
	Term uint64
	Last position
	// IsRecovered is true if the sender's log has reached its own recovery target.
	IsRecovered bool
	IsLeader    bool
}

// recovery is the restart rule. It performs no I/O.
//
// A member cannot tell whether its disk was rolled back, so after every start
// it assumes that it has forgotten votes and acknowledged entries. It ignores
// Raft until it has reports either from all other members, or from recovered
// members that form a majority and include the leader of the highest reported
// term. While only a minority has lost data, either set includes a holder of
// every committed entry. So a log that is at least as up to date as the highest
// reported position, the target, contains all that this member may have forgotten.
//
// The member then follows a leader, but supports no candidate, itself included,
// whose log is behind the target, and abstains in every term in which it may
// already have voted. docs/storage.md has the whole argument.
type recovery struct {
	memberCount int
	// requiresData rejects an empty target: a member that has quarantined its
	// store must not help to create a new, empty cluster.
	requiresData bool
	reports      map[uint64]report

	hasTarget bool
	target    position
	// abstainTerm is the highest term in which an earlier incarnation may have voted.
	abstainTerm uint64
}

// addReport records a report. It returns the term that the member must adopt
// before it processes another Raft message, or 0.
func (r *recovery) addReport(from uint64, received report) (minimumTerm uint64) {
	r.reports[from] = received
	var target position
	var highestTerm, leaderTerm uint64
	recoveredCount := 0
	for _, current := range r.reports {
		highestTerm = max(highestTerm, current.Term)
		if target.isBefore(current.Last) {
			target = current.Last
		}
		if current.IsRecovered {
			recoveredCount++
		}
		if current.IsLeader {
			leaderTerm = max(leaderTerm, current.Term)
		}
	}
	hasAll := len(r.reports) == r.memberCount-1
	hasMajority := recoveredCount > r.memberCount/2 && leaderTerm > 0 && leaderTerm == highestTerm
	switch {
	case !hasAll && !hasMajority, r.requiresData && target.Index == 0:
		return 0
	case r.hasTarget:
		// Every sufficient set of reports gives a safe target. The lowest neither
		// follows a busy leader nor waits for an uncommitted entry that was lost.
		if target.isBefore(r.target) {
			r.target = target
		}
		return 0
	}
	r.hasTarget, r.target, r.abstainTerm = true, target, highestTerm
	if !hasAll {
		r.abstainTerm++ // a member that has not reported may be a candidate; see getPreVoteTerm
	}
	return highestTerm
}

func (r *recovery) isWaitingFor(id uint64) bool {
	_, hasReported := r.reports[id]
	return !r.hasTarget && !hasReported
}

// isReachedBy reports whether a log that ends at last has reached the target.
func (r *recovery) isReachedBy(last position) bool { return r.hasTarget && !last.isBefore(r.target) }

// allowsMessage reports whether message may be received or sent. Applied to the
// member's own requests for votes, it prevents a premature campaign.
func (r *recovery) allowsMessage(message *raftpb.Message) bool {
	candidateLog := position{message.GetLogTerm(), message.GetIndex()}
	switch message.GetType() {
	case raftpb.MsgPreVote:
		return r.isReachedBy(candidateLog)
	case raftpb.MsgVote:
		return r.isReachedBy(candidateLog) && message.GetTerm() > r.abstainTerm
	default:
		return r.hasTarget
	}
}

// getPreVoteTerm returns the sender's current term if message requests a
// pre-vote, and otherwise 0. The receiver adopts that term before it answers,
// so no candidate is ever more than one term ahead of a majority.
func getPreVoteTerm(message *raftpb.Message) uint64 {
	if message.GetType() != raftpb.MsgPreVote || message.GetTerm() == 0 {
		return 0
	}
	return message.GetTerm() - 1
}
