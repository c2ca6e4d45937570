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

	"gossipmap/internal/platform/codec"
	"gossipmap/internal/storage/segment"
)

// A transfer sends the whole state to a member that needs compacted entries.
// It has its own connection: Raft's MsgSnap, in reply the segments that the receiver has kept
// from interrupted transfers, a state stream, and one byte once the receiver has processed it.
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
	connection, receiver, err := i.dialMember(ctx, message.GetTo(), address, true)
	if err != nil {
		return err
	}
	stream := idleConnection{connection, transferIdleTimeout}
	if err := writeFrame(stream, frameRaft, payload); err != nil {
		return err
	}
	var known []segment.Segment
	if receiver.ResumesTransfers {
		if known, err = readSegments(stream); err != nil {
			return err
		}
	}
	if err := writeState(ctx, stream, view, known); err != nil {
		return err
	}
	_, err = io.ReadFull(stream, make([]byte, 1))
	return err
}

func writeSegments(destination io.Writer, segments []segment.Segment) error {
	writer := bufio.NewWriterSize(destination, streamBufferBytes)
	for _, offered := range segments {
		if err := writeControlFrame(writer, frameSegment, offered); err != nil {
			return err
		}
	}
	return errors.Join(writeFrame(writer, frameSegmentsEnd, nil), writer.Flush())
}

func readSegments(source io.Reader) (segments []segment.Segment, _ error) {
	for {
		next, err := readFrame(source, maxControlFrameBytes)
		if err != nil || next.kind == frameSegmentsEnd {
			return segments, errors.Join(err, segment.ValidateOrder(segments))
		}
		if next.kind == frameKeepalive {
			continue
		}
		var offered segment.Segment
		if err := codec.Unmarshal(next.payload, &offered); err != nil {
			return nil, err
		}
		segments = append(segments, offered)
	}
}

func (i *incarnation) receiveTransfer(stream io.ReadWriter, sender *hello) (err error) {
	if !i.staging.TryLock() {
		return errors.New("another state transfer is being received")
	}
	defer i.staging.Unlock()
	defer func() {
		if i.hasStagedFiles.Store(true); err != nil && i.ctx.Err() == nil {
			i.config.Logger.Warn("cannot receive the leader's state", "member", sender.Name, "error", err)
		}
	}()
	// On a full disk the transfer blocks and pauses the member, so the leader does not repeat it.
	message, err := i.stageTransfer(stream, sender)
	if err != nil {
		return err
	}
	tables := i.staged
	i.staged = nil // an installation removes files
	err = i.awaitResult(i.ctx, func(l *loop, result chan<- error) { result <- l.installTransfer(sender, message, tables) })
	if err != nil {
		return err // the loop may still use the files, and the next transfer can
	}
	_, err = stream.Write([]byte{0})
	return errors.Join(err, tables.removeFiles())
}

// stageTransfer reads a whole transfer into i.staged. After an error, that keeps what has arrived.
func (i *incarnation) stageTransfer(stream io.ReadWriter, sender *hello) (*raftpb.Message, error) {
	source, message := bufio.NewReaderSize(stream, streamBufferBytes), new(raftpb.Message)
	payload, err := readPayload(source, frameRaft, maxControlFrameBytes)
	if err := errors.Join(err, proto.Unmarshal(payload, message)); err != nil {
		return nil, err
	}
	var reply io.Writer = stream
	if !sender.ResumesTransfers {
		reply = io.Discard
	}
	if err := i.loadStagedTables(reply); err != nil {
		return nil, err
	}
	known, err := i.staged.beginStream()
	if err := errors.Join(err, writeSegments(reply, known)); err != nil {
		return nil, err
	}
	metadata := message.GetSnapshot().GetMetadata()
	expected := position{metadata.GetTerm(), metadata.GetIndex()}
	actual, err := readState(source, i.staged)
	if err == nil && actual != expected {
		err = fmt.Errorf("the transferred state is at position %+v, expected %+v", actual, expected)
	}
	if err != nil {
		return nil, errors.Join(err, i.staged.finishTable())
	}
	return message, i.staged.finishState(actual)
}

// loadStagedTables sets i.staged unless it is set, and meanwhile sends keepalives to reply.
func (i *incarnation) loadStagedTables(reply io.Writer) error {
	if i.staged != nil {
		return nil
	}
	if err := createDirectory(i.db.fs, i.stagingPath, directoryMode); err != nil {
		return err
	}
	tables := &stagedTables{fs: i.db.fs, directory: i.stagingPath}
	// Damage to a staged file is none to the store, so i.db.fs must not see it.
	err := tables.loadEarlierTables(i.ctx, i.fs, func() {
		_ = writeFrame(reply, frameKeepalive, nil) // the next attempt needs the result, even if this one has failed
	})
	if err == nil {
		i.staged = tables
	}
	return err
}

// discardStagedFiles deletes what transfers have left, unless one is being received. The member has
// just applied an entry, so it needs no transfer. No staged file is the only copy of anything.
func (i *incarnation) discardStagedFiles() {
	if !i.hasStagedFiles.Load() || !i.staging.TryLock() {
		return
	}
	i.hasStagedFiles.Store(false)
	i.tasks.Go(func() {
		defer i.staging.Unlock()
		i.staged = nil
		if err := i.fs.RemoveAll(i.stagingPath); err != nil {
			i.config.Logger.Warn("cannot delete the files of a state transfer", "error", err)
		}
	})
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
