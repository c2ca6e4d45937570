package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Each linearizable read causes a heartbeat, and Raft answers each heartbeat response of a lagging
// member with an append. While it probes for the end of that member's log, each such append has
// the same entries, which maxInflightBytes does not limit. This file bounds those repetitions.

func (l *loop) isProbing(memberID uint64) (isProbing bool) {
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || id == memberID && progress.State == tracker.StateProbe
	})
	return isProbing
}

// admitMessage reports whether Raft receives message. Of a probed member it receives one heartbeat
// response for each Ready, which would otherwise hold a copy of the entries for each response.
func (l *loop) admitMessage(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgHeartbeatResp {
		return true
	}
	sender := l.remotes[message.GetFrom()]
	isRepeated := sender.hasHeartbeatResponse
	sender.hasHeartbeatResponse = true
	return !isRepeated || !l.isProbing(message.GetFrom())
}

// sendAppend sends a repeated probe without its entries. If the first was lost, the
// response to the empty one ends the probing, and Raft then sends the entries again.
func (l *loop) sendAppend(receiver *remote, message *raftpb.Message) {
	if len(message.GetEntries()) > 0 {
		switch probe := (position{message.GetTerm(), message.GetIndex()}); {
		case !l.isProbing(message.GetTo()):
			receiver.probe = position{}
		case probe == receiver.probe:
			message.Entries = nil
		default:
			receiver.probe = probe
		}
	}
	// Empty appends must not fill the queue: after an overflow Raft repeats all queued entries.
	// The next heartbeat response causes another one.
	if len(message.GetEntries()) == 0 && receiver.link.isOpen() && len(receiver.link.appendQueue) >= maxInflightMessages {
		return
	}
	if !receiver.link.sendMessage(message) {
		receiver.hasDroppedMessage = true
	}
}
