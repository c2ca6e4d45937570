package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const laggingMemberID uint64 = 2

func stepResponse(t *testing.T, l *loop, kind raftpb.MessageType) {
	t.Helper()
	require.NoError(t, l.stepMessage(&raftpb.Message{Type: kind.Enum(), From: new(laggingMemberID), To: new(uint64(1)), Term: new(uint64(1))}))
}

// newProbingLeader returns the leader of term 1, with its first entry in the queue of the returned link.
func newProbingLeader(t *testing.T) (*loop, *link) {
	l, err := newLoop(newMemberRunner(t, 0, []uint64{1, 2, 3}).incarnation, &sharedState{granted: make(chan struct{})})
	require.NoError(t, err)
	lagging := l.remotes[laggingMemberID]
	lagging.link = &link{ctx: t.Context(), queue: make(chan frame, linkQueueLength), appendQueue: make(chan frame, linkQueueLength)}
	l.recovery.hasTarget, lagging.hasCurrentView, lagging.comparison = true, true, contentsCompatible
	require.NoError(t, l.raft.Campaign())
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		require.NoError(t, l.processReady())
		stepResponse(t, l, kind)
	}
	require.NoError(t, l.processReady())
	return l, lagging.link
}

func drainEntries(t *testing.T, drained *link) (entryCount int) {
	for len(drained.appendQueue) > 0 {
		message := new(raftpb.Message)
		require.NoError(t, proto.Unmarshal((<-drained.appendQueue).payload, message))
		entryCount += len(message.GetEntries())
	}
	return entryCount
}

func TestProbingSendsEntriesAgainOnlyAfterTheirLoss(t *testing.T) {
	l, lagging := newProbingLeader(t)
	for range 10 {
		stepResponse(t, l, raftpb.MsgHeartbeatResp)
		require.NoError(t, l.processReady())
	}
	require.Equal(t, 1, drainEntries(t, lagging))
	stepResponse(t, l, raftpb.MsgAppResp) // of an empty probe at index 0
	require.NoError(t, l.processReady())
	require.Equal(t, 1, drainEntries(t, lagging))
}

func TestProbingCreatesOneAppendForABurstOfResponses(t *testing.T) {
	l, _ := newProbingLeader(t)
	for range eventQueueLength {
		stepResponse(t, l, raftpb.MsgHeartbeatResp)
	}
	messageCount := len(l.raft.Ready().Messages)
	require.Equal(t, 1, messageCount)
}

func TestProbingDoesNotRestartUnderReadLoad(t *testing.T) {
	l, lagging := newProbingLeader(t)
	stepResponse(t, l, raftpb.MsgAppResp)
	for range 2 * linkQueueLength {
		l.sendMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(laggingMemberID)})
		stepResponse(t, l, raftpb.MsgHeartbeatResp)
		require.NoError(t, l.processReady())
	}
	require.Len(t, lagging.queue, linkQueueLength)
	require.False(t, l.isProbing(laggingMemberID))
}
