package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func newRecovery(memberCount int, reports ...report) *recovery {
	created := &recovery{ownID: 1, memberCount: memberCount, reports: make(map[uint64]report)}
	for index, received := range reports {
		created.addReport(uint64(index+2), received, position{})
	}
	return created
}

func newVoteRequest(kind raftpb.MessageType, term uint64, last position) *raftpb.Message {
	return &raftpb.Message{Type: &kind, Term: &term, LogTerm: &last.Term, Index: &last.Index}
}

func TestRecoveryNeedsSufficientReports(t *testing.T) {
	restarted := report{Term: 4}
	follower := report{Term: 4, IsRecovered: true}
	leader := report{Term: 4, IsRecovered: true, IsLeader: true}
	laterFollower := report{Term: 5, IsRecovered: true}

	require.False(t, newRecovery(3, leader).hasTarget, "the leader may have been deposed")
	require.True(t, newRecovery(3, restarted, restarted).hasTarget)
	require.True(t, newRecovery(5, leader, follower, follower).hasTarget)
	require.False(t, newRecovery(5, leader, follower, restarted).hasTarget)
	require.False(t, newRecovery(5, follower, follower, follower).hasTarget)
	require.False(t, newRecovery(5, leader, follower, laterFollower).hasTarget)
}

func TestRecoveryGatesVotes(t *testing.T) {
	target, behind := position{Term: 4, Index: 10}, position{Term: 3, Index: 99}
	gate := newRecovery(3, report{Term: 5, Last: behind}, report{Term: 4, Last: target})
	require.True(t, gate.allowsMessage(newVoteRequest(raftpb.MsgVote, 6, target)))
	require.False(t, gate.allowsMessage(newVoteRequest(raftpb.MsgVote, 5, target)))
	require.False(t, gate.allowsMessage(newVoteRequest(raftpb.MsgVote, 6, behind)))
	require.False(t, gate.allowsMessage(newVoteRequest(raftpb.MsgPreVote, 6, behind)))

	follower := report{Term: 5, IsRecovered: true}
	gate = newRecovery(5, follower, follower, report{Term: 5, IsRecovered: true, IsLeader: true})
	require.False(t, gate.allowsMessage(newVoteRequest(raftpb.MsgVote, 6, target)), "the fifth member may be a candidate in term 6")
	require.True(t, gate.allowsMessage(newVoteRequest(raftpb.MsgVote, 7, target)))
}

func TestRecoveryTargetOnlyDecreases(t *testing.T) {
	gate := newRecovery(3, report{Last: position{1, 10}}, report{Last: position{1, 12}})
	gate.addReport(3, report{Last: position{1, 20}}, position{})
	require.Equal(t, position{1, 12}, gate.target)
	gate.addReport(3, report{}, position{})
	require.Equal(t, position{1, 10}, gate.target)
}

func TestAbstainingCandidateNeedsOneMoreVote(t *testing.T) {
	follower := report{Term: 5, IsRecovered: true}
	gate := newRecovery(5, follower, follower, report{Term: 5, IsRecovered: true, IsLeader: true})
	isCounted := func(voter, term uint64) bool {
		return gate.allowsMessage(&raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), From: &voter, To: &gate.ownID, Term: &term})
	}
	require.False(t, isCounted(2, 6))
	require.True(t, isCounted(3, 6))
	require.False(t, isCounted(2, 6), "a repeated vote")
	require.True(t, isCounted(2, 7))
	gate.addReport(5, follower, position{})
	require.True(t, gate.allowsMessage(newVoteRequest(raftpb.MsgVote, 6, position{})), "the last report ends the abstention")
}

func TestRecoveryCombinesOnlyReportsOfOneRound(t *testing.T) {
	gate := newRecovery(3, report{})
	gate.startRound()
	gate.addReport(3, report{Sequence: 1}, position{})
	gate.addReport(2, report{}, position{})
	require.False(t, gate.hasTarget)
	gate.addReport(2, report{Sequence: 1}, position{})
	require.True(t, gate.hasTarget)
}
