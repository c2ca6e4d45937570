package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"gossipmap/internal/platform/codec"
)

// remote is the loop's state for another member.
type remote struct {
	address    string
	stopDialer context.CancelFunc
	// link is the latest connection to address, which may have closed, or nil.
	// Only frames of the incarnation that answered it are accepted.
	link              *link
	hasDroppedMessage bool
	// probe is the leader's term and the preceding index of the probe whose entries were sent on link, or zero.
	probe position
	// hasHeartbeatResponse is true if Raft has received one since its last Ready.
	hasHeartbeatResponse bool
	// disconnectedAt is the time of the first failure since the last link opened.
	disconnectedAt time.Time
	comparison     comparison
	// claim and clusterID are from the last query or report of the incarnation of link.
	claim     *nameClaim
	clusterID uint64
	// confirmedIDs is from the last report of the incarnation of link under the current view.
	confirmedIDs []uint64
	// hasCurrentView is true if the member has shown that its view includes this member's.
	hasCurrentView bool
	// matchedIndex is the index at which the last report had this member's content digest, or 0.
	matchedIndex uint64
	// cancelTransfer is nil unless a state transfer to the member is running.
	cancelTransfer context.CancelFunc
	// triesOverride suspends memberRecord.Confirmed. unconfirmedTickCount is the timer of alternateAddresses.
	triesOverride        bool
	unconfirmedTickCount int
}

func (l *loop) recordDialError(id uint64) {
	if remote := l.remotes[id]; remote.disconnectedAt.IsZero() {
		remote.disconnectedAt = time.Now().UTC()
	}
	for _, other := range l.remotes {
		if other.link == nil && other.disconnectedAt.IsZero() {
			return
		}
	}
	l.closeDialed()
}

// attachLink makes connected the link to member id.
func (l *loop) attachLink(id uint64, connected *link) error {
	remote := l.remotes[id]
	isNewIncarnation := remote.link == nil || remote.link.incarnationID != connected.incarnationID
	if isNewIncarnation {
		// Pending messages rely on what the previous incarnation acknowledged, so
		// they must go to the previous link. The first round can produce more of them.
		if err := l.processReady(); err != nil {
			return err
		}
		l.resetProgress(id)
		if err := l.processReady(); err != nil {
			return err
		}
	}
	if !connected.isOpen() {
		return nil
	}
	remote.link, remote.disconnectedAt, remote.probe = connected, time.Time{}, position{}
	if remote.comparison == contentsCompatible {
		remote.comparison = contentsUncompared
	}
	if isNewIncarnation {
		remote.claim, remote.clusterID, remote.confirmedIDs = nil, 0, nil
		l.recovery.startRound()
	}
	l.closeDialed()
	return l.pollMembers()
}

// resetProgress makes a leader forget what member id has acknowledged, without
// an election. Raft has no such call, so the member is removed from the local
// configuration and added again. Meanwhile a placeholder that acknowledges
// nothing keeps the quorum from shrinking.
func (l *loop) resetProgress(id uint64) {
	if l.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	placeholderID := uint64(len(l.names) + 1)
	l.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &placeholderID})
	l.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
	l.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &id})
	l.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &placeholderID})
}

// isCurrentSender reports whether sender is the process at its member's address.
func (l *loop) isCurrentSender(sender *hello) bool {
	current := l.remotes[l.names.getID(sender.Name)].link
	return current != nil && current.incarnationID == sender.IncarnationID
}

// decodeFrame returns the event that handles a frame from member id.
func decodeFrame(id uint64, received frame) (event, error) {
	switch received.kind {
	case frameQuery:
		var decoded query
		var err error
		if len(received.payload) > 0 {
			err = codec.Unmarshal(received.payload, &decoded)
		}
		return func(l *loop) error { return l.answerQuery(id, decoded) }, err
	case frameReport:
		var decoded report
		err := codec.Unmarshal(received.payload, &decoded)
		return func(l *loop) error { return l.applyReport(id, decoded) }, err
	case frameRaft:
		message := new(raftpb.Message)
		if err := proto.Unmarshal(received.payload, message); err != nil {
			return nil, err
		}
		if message.GetFrom() != id || message.GetType() == raftpb.MsgSnap {
			return nil, fmt.Errorf("unexpected %s from ID %d on the connection of ID %d", message.GetType(), message.GetFrom(), id)
		}
		return func(l *loop) error { return l.stepMessage(message) }, nil
	default:
		return nil, fmt.Errorf("unexpected frame kind %d", received.kind)
	}
}

// allowsExchange reports whether message may be sent to or received from member id, which may be unknown.
func (l *loop) allowsExchange(id uint64, message *raftpb.Message) bool {
	other := l.remotes[id]
	return other != nil && other.hasCurrentView && l.view.isLatestClaim(id, other.claim) &&
		other.comparison == contentsCompatible && l.recovery.allowsMessage(message)
}

func (l *loop) stepMessage(message *raftpb.Message) error {
	if !l.allowsExchange(message.GetFrom(), message) || !l.admitMessage(message) || message.GetType() == raftpb.MsgProp && !l.hasLeadership() {
		return nil
	}
	if err := l.raiseTerm(getPreVoteTerm(message)); err != nil {
		return err
	}
	if err := l.raft.Step(message); err != nil {
		l.config.Logger.Debug("ignored a Raft message", "type", message.GetType(), "error", err)
	}
	return nil
}

// sendMessage sends message or drops it. Raft repeats what is lost.
func (l *loop) sendMessage(message *raftpb.Message) {
	remote := l.remotes[message.GetTo()]
	switch isAllowed, isTransfer := l.allowsExchange(message.GetTo(), message), message.GetType() == raftpb.MsgSnap; {
	case isTransfer && isAllowed:
		l.startTransfer(remote, message)
	case isTransfer:
		l.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	case isAllowed && message.GetType() == raftpb.MsgApp:
		l.sendAppend(remote, message)
	case isAllowed:
		// While the link is open, the loss of another message implies no loss of entries.
		if !remote.link.sendMessage(message) && !remote.link.isOpen() {
			remote.hasDroppedMessage = true
		}
	}
}

// reportDroppedMessages makes a leader probe the members that missed a message.
func (l *loop) reportDroppedMessages() {
	for id, remote := range l.remotes {
		if remote.hasDroppedMessage {
			remote.hasDroppedMessage = false
			l.raft.ReportUnreachable(id)
		}
	}
}
