package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A transfer sends the whole state to a member that needs compacted entries.
// It has its own connection: Raft's MsgSnap, a state stream, and one byte in
// reply once the receiver has processed both.
const transferIdleTimeout = 10 * time.Second

// startTransfer must run before any entry is applied that follows message's position.
func (l *loop) startTransfer(receiver *remote, message *raftpb.Message) {
	if receiver.cancelTransfer != nil {
		return // Raft probes the member again when the running transfer ends
	}
	view, err := openStateView(l.db)
	if err != nil {
		l.cancel(err)
		return
	}
	ctx, cancel := context.WithCancel(l.ctx)
	receiver.cancelTransfer = cancel
	address, current := receiver.address, l.incarnation
	l.tasks.Go(func() {
		outcome := raft.SnapshotFinish
		err := errors.Join(current.sendTransfer(ctx, address, message, view), view.Close())
		cancel()
		if err != nil {
			outcome = raft.SnapshotFailure
			current.config.Logger.Warn("state transfer failed", "member", current.names.getName(message.GetTo()), "error", err)
			waitForDuration(current.ctx, electionTicks*current.config.TickInterval)
		}
		_ = current.postEvent(current.ctx, func(l *loop) error { // fails only if the loop has ended
			receiver.cancelTransfer = nil
			l.raft.ReportSnapshot(message.GetTo(), outcome)
			return nil
		})
	})
}

func (l *loop) isTransferring() bool {
	for _, remote := range l.remotes {
		if remote.cancelTransfer != nil {
			return true
		}
	}
	return false
}

func (l *loop) cancelTransfers() {
	for _, remote := range l.remotes {
		if remote.cancelTransfer != nil {
			remote.cancelTransfer()
		}
	}
}

func (i *incarnation) sendTransfer(ctx context.Context, address string, message *raftpb.Message, view *pebble.Iterator) error {
	payload, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	connection, _, err := i.dialMember(ctx, message.GetTo(), address, true)
	if err != nil {
		return err
	}
	stream := idleConnection{connection, transferIdleTimeout}
	if err := writeFrame(stream, frameRaft, payload); err != nil {
		return err
	}
	if err := writeState(ctx, stream, view); err != nil {
		return err
	}
	_, err = io.ReadFull(stream, make([]byte, 1))
	return err
}

func (i *incarnation) receiveTransfer(stream io.ReadWriter, sender *hello) (err error) {
	if !i.staging.TryLock() {
		return errors.New("another state transfer is being received")
	}
	defer i.staging.Unlock()
	// On a full disk the transfer blocks and pauses the member, so the leader does not repeat it.
	tables, err := newStagedTables(i.db.fs, i.stagingPath)
	if err != nil {
		return err
	}
	defer func() {
		if i.ctx.Err() != nil { // the loop may still use the files; the next start removes them
			err = errors.Join(err, tables.finishTable())
		} else if err = errors.Join(err, tables.removeFiles()); err != nil {
			i.config.Logger.Warn("cannot receive the leader's state", "member", sender.Name, "error", err)
		}
	}()
	message, err := readTransfer(bufio.NewReaderSize(stream, streamBufferBytes), tables)
	if err != nil {
		return err
	}
	err = i.awaitResult(i.ctx, func(l *loop, result chan<- error) { result <- l.installTransfer(sender, message, tables) })
	if err == nil {
		_, err = stream.Write([]byte{0})
	}
	return err
}

func readTransfer(source io.Reader, tables *stagedTables) (*raftpb.Message, error) {
	payload, err := readPayload(source, frameRaft, maxControlFrameBytes)
	if err != nil {
		return nil, err
	}
	message := new(raftpb.Message)
	if err := proto.Unmarshal(payload, message); err != nil {
		return nil, err
	}
	metadata := message.GetSnapshot().GetMetadata()
	expected := position{metadata.GetTerm(), metadata.GetIndex()}
	actual, err := readState(source, tables)
	if err == nil && actual != expected {
		err = fmt.Errorf("the transferred state is at position %+v, expected %+v", actual, expected)
	}
	return message, err
}

// installTransfer offers a received state to Raft, which ignores it if it is outdated.
func (l *loop) installTransfer(sender *hello, message *raftpb.Message, tables *stagedTables) error {
	if !l.isCurrentSender(sender) {
		return fmt.Errorf("member %q restarted during the transfer", sender.Name)
	}
	l.received = tables
	err := errors.Join(l.stepMessage(message), l.processReady())
	l.received = nil
	if err != nil {
		panic(err) // processEvents recovers: Raft cannot continue after a failed Ready
	}
	return nil
}
