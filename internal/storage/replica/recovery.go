package replica

import (
	"maps"

	"go.etcd.io/raft/v3/raftpb"
)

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
// The minority changes over time: one member may report before it catches up, and another
// after it has lost its disk. So a set contains only reports of one round, whose senders
// were all running when that round began. The first such set only permits a nameClaim.
//
// The member then follows a leader, but supports no candidate, itself included,
// whose log is behind the target, and abstains in every term in which it may
// already have voted. docs/storage.md has the whole argument.
type recovery struct {
	ownID       uint64
	memberCount int
	// requiresData rejects an empty target: a member that has quarantined its
	// store must not help to create a new, empty cluster.
	requiresData bool
	// needsClaim is true unless this process has the latest claim of its name. mayClaimFirst
	// is true if the store has that claim, is trusted or predates any claim of its name, or if the view has no claim at all.
	needsClaim, mayClaimFirst bool
	// restoredTerm is the term that a restored store proposes until decideRestore has decided, and otherwise 0.
	restoredTerm uint64
	// restoreTick is the value of loop.tickCount before which a restored store does not restore the cluster.
	restoreTick uint64
	// round counts the incarnations of other members to which this one has connected, and the changes of its view.
	round   uint64
	reports map[uint64]report

	// isComplete is true once all other members have reported in one round.
	hasTarget, isComplete bool
	target                position
	// abstainTerm is the highest term in which an earlier incarnation may have voted.
	abstainTerm uint64
	// substitute is the vote that stands in for the member's own in a term up to abstainTerm.
	substitute voteRecord
}

// reportSummary combines the latest report of each member, if it is counted.
type reportSummary struct {
	// isComplete is true if it includes all other members.
	isComplete  bool
	target      position
	highestTerm uint64
	// hasLeader is true if the leader of highestTerm has reported.
	hasLeader      bool
	recoveredCount int
	// runningCount counts the members that take part in Raft.
	runningCount int
	// restoredTerm is the highest term that an undecided restore proposes, or 0.
	restoredTerm uint64
}

func (r *recovery) summarizeReports() (summary reportSummary) {
	var leaderTerm uint64
	var reportCount int
	for id, current := range r.reports {
		if !r.isReportCounted(id) {
			continue
		}
		reportCount++
		summary.highestTerm = max(summary.highestTerm, current.Term)
		if summary.target.isBefore(current.Last) {
			summary.target = current.Last
		}
		if current.IsRecovered {
			summary.recoveredCount++
		}
		if current.IsRecovered || current.HasTarget {
			summary.runningCount++
		}
		summary.restoredTerm = max(summary.restoredTerm, current.RestoredTerm)
		if current.IsLeader {
			leaderTerm = max(leaderTerm, current.Term)
		}
	}
	summary.hasLeader = leaderTerm > 0 && leaderTerm == summary.highestTerm
	summary.isComplete = reportCount == r.memberCount-1
	return summary
}

// isSufficientSet reports whether the reports in summary permit a claim or a target.
func (r *recovery) isSufficientSet(summary reportSummary) bool {
	switch {
	case r.requiresData && summary.target.Index == 0:
		return false
	case r.restoredTerm > 0, summary.restoredTerm > 0 && summary.runningCount <= r.memberCount/2:
		return false // see decideRestore
	}
	return summary.isComplete || summary.recoveredCount > r.memberCount/2 && summary.hasLeader
}

// startRound discards all reports, and the answers to all queries that were already sent.
func (r *recovery) startRound() {
	r.round++
	clear(r.reports)
}

// addReport records a report to a member whose log ends at last. It returns the term
// that the member must adopt before it processes another Raft message, or 0.
func (r *recovery) addReport(from uint64, received report, last position) (minimumTerm uint64) {
	if r.isComplete && r.isReachedBy(last) {
		clear(r.reports) // the member needs no lower target
		return 0
	}
	if received.Sequence != r.round {
		return 0
	}
	maps.DeleteFunc(r.reports, func(_ uint64, other report) bool {
		return areDifferentClusters(other.getClusterID(), received.getClusterID())
	})
	r.reports[from] = received
	summary := r.summarizeReports()
	isComplete, abstainTerm := summary.isComplete, summary.highestTerm
	if !isComplete {
		abstainTerm++ // a member that has not reported may be a candidate; see getPreVoteTerm
	}
	switch {
	case r.needsClaim, !r.isSufficientSet(summary):
		return 0
	case r.hasTarget:
		// Every sufficient set of reports gives a safe target. The lowest neither
		// follows a busy leader nor waits for an uncommitted entry that was lost.
		if summary.target.isBefore(r.target) {
			r.target = summary.target
		}
		r.isComplete, r.abstainTerm = r.isComplete || isComplete, min(r.abstainTerm, abstainTerm)
		return 0
	}
	r.hasTarget, r.isComplete, r.target, r.abstainTerm = true, isComplete, summary.target, abstainTerm
	return summary.highestTerm
}

// decideRestore decides what a restored store, whose log ends at last, is. Beside a running majority
// it is only an old disk. If the reports of all members show no such majority, it restores
// the cluster, and isRestore is true. No member takes a target from an undecided report
// meanwhile, so the restored cluster has no entry before every member has checked its
// log against the restore.
func (r *recovery) decideRestore(last position, tickCount uint64) (restore restoreRecord, isRestore bool) {
	if r.restoredTerm == 0 {
		return restore, false
	}
	summary := r.summarizeReports()
	isOldDisk := summary.runningCount > r.memberCount/2
	if !isOldDisk && (!summary.isComplete || tickCount < r.restoreTick) {
		return restore, false
	}
	restore = restoreRecord{last, max(r.restoredTerm, summary.restoredTerm, summary.target.Term+termsPerSecond)}
	for _, current := range r.reports {
		if current.RestoredTerm > 0 && current.Last.isBefore(restore.Last) {
			restore.Last = current.Last
		}
	}
	r.restoredTerm = 0
	r.startRound()
	return restore, !isOldDisk
}

// hasReport reports whether member id has reported. Once all have, a member must
// report again if its restore is undecided or its report is not counted.
func (r *recovery) hasReport(id uint64) bool {
	received, exists := r.reports[id]
	return exists && (received.RestoredTerm == 0 && r.isReportCounted(id) || len(r.reports) < r.memberCount-1)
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
		return r.isReachedBy(candidateLog) && (message.GetTerm() > r.abstainTerm || message.GetFrom() == r.ownID)
	case raftpb.MsgVoteResp:
		return r.hasTarget && !r.consumeVote(message)
	default:
		return r.hasTarget
	}
}

// consumeVote reports whether a received vote must not be counted. Raft counts a candidate's
// own vote, so in a term in which the member abstains, the first other voter stands in for it.
func (r *recovery) consumeVote(message *raftpb.Message) bool {
	if message.GetTo() != r.ownID || message.GetReject() || message.GetTerm() > r.abstainTerm {
		return false
	}
	if r.substitute.Term < message.GetTerm() {
		r.substitute = voteRecord{message.GetTerm(), message.GetFrom()}
	}
	return r.substitute.Vote == message.GetFrom()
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
