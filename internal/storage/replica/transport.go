package replica

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Each member dials every other and sends its frames on that link. The
// acceptor returns only keepalive bytes, whose absence reveals a partition or a
// power loss long before TCP does.
const (
	keepaliveInterval = 250 * time.Millisecond
	keepaliveTimeout  = 2 * time.Second
	linkQueueLength   = 4 * maxInflightMessages
	// dialWarningInterval limits the warnings about one unreachable member.
	dialWarningInterval = 30 * time.Second
)

// link is a pair of outgoing connections to one incarnation of a member. Frames that
// are queued when it closes are lost, and never reach a later incarnation.
type link struct {
	incarnationID uint64
	ctx           context.Context
	// appendQueue has Raft's MsgApp, and queue all other frames. Each has its own
	// connection, so no heartbeat waits for the transmission of log entries.
	queue, appendQueue chan frame
}

// isOpen accepts a nil link.
func (k *link) isOpen() bool { return k != nil && k.ctx.Err() == nil }

// sendFrame queues outgoing without blocking, and reports whether it did.
func (k *link) sendFrame(outgoing frame) bool { return k.isOpen() && enqueueFrame(k.queue, outgoing) }

// sendMessage is sendFrame for a Raft message.
func (k *link) sendMessage(message *raftpb.Message) bool {
	if !k.isOpen() {
		return false
	}
	queue := k.queue
	if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgProp {
		queue = k.appendQueue
	}
	payload, err := proto.Marshal(message)
	return err == nil && enqueueFrame(queue, frame{frameRaft, payload})
}

func enqueueFrame(queue chan<- frame, outgoing frame) bool {
	select {
	case queue <- outgoing:
		return true
	default:
		return false
	}
}

func (k *link) writeFrames(connection net.Conn, queue <-chan frame) error {
	writer := bufio.NewWriterSize(connection, streamBufferBytes)
	var err error
	for err == nil {
		select {
		case <-k.ctx.Done():
			err = context.Cause(k.ctx)
		case outgoing := <-queue:
			if err = writeFrame(writer, outgoing.kind, outgoing.payload); err == nil && len(queue) == 0 {
				err = writer.Flush()
			}
		}
	}
	return err
}

// waitForDuration waits for duration, and returns false if ctx ends first.
func waitForDuration(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// runDialer keeps a link to member id open until ctx ends.
func (i *incarnation) runDialer(ctx context.Context, id uint64, address string) {
	nextWarning := time.Now().Add(handshakeTimeout) // members start in any order
	for {
		err := i.runLink(ctx, id, address)
		_ = i.postEvent(ctx, func(l *loop) error { // fails only if ctx has ended
			if ctx.Err() == nil { // otherwise the address has changed
				l.recordDialError(id)
			}
			return nil
		})
		if !waitForDuration(ctx, i.config.TickInterval) {
			return
		}
		if time.Now().After(nextWarning) {
			nextWarning = time.Now().Add(dialWarningInterval)
			i.config.Logger.Warn("member is unreachable", "member", i.names.getName(id), "address", address, "error", err)
		}
	}
}

func (i *incarnation) runLink(parent context.Context, id uint64, address string) error {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	connection, answer, err := i.dialMember(ctx, id, address, false)
	if err != nil {
		return err
	}
	appendConnection, appendAnswer, err := i.dialMember(ctx, id, address, false)
	if err != nil {
		return err
	}
	if appendAnswer.IncarnationID != answer.IncarnationID {
		return fmt.Errorf("member %q restarted between the two connections of a link", answer.Name)
	}
	for _, monitored := range []net.Conn{connection, appendConnection} {
		i.tasks.Go(func() {
			_, err := io.Copy(io.Discard, idleConnection{monitored, keepaliveTimeout})
			cancel(cmp.Or(err, io.EOF))
		})
	}
	connected := &link{
		incarnationID: answer.IncarnationID, ctx: ctx,
		queue: make(chan frame, linkQueueLength), appendQueue: make(chan frame, linkQueueLength),
	}
	if err := i.postEvent(ctx, func(l *loop) error { return l.attachLink(id, connected) }); err != nil {
		return err
	}
	i.tasks.Go(func() { cancel(connected.writeFrames(appendConnection, connected.appendQueue)) })
	return connected.writeFrames(connection, connected.queue)
}

func (n *Node) acceptConnections() {
	for {
		connection, err := n.listener.Accept()
		if err != nil {
			if !waitForDuration(n.ctx, keepaliveInterval) {
				return
			}
			n.config.Logger.Warn("cannot accept a member's connection", "error", err)
			continue
		}
		go func() {
			err := n.useIncarnation(func(current *incarnation) error { return current.serveConnection(connection) })
			_ = connection.Close() // serveConnection may have closed it
			if n.ctx.Err() == nil {
				n.config.Logger.Debug("incoming connection ended", "remote_address", connection.RemoteAddr(), "error", err)
			}
		}()
	}
}

func (i *incarnation) serveConnection(connection net.Conn) error {
	ctx, cancel := context.WithCancel(i.ctx)
	defer cancel()
	closeOnCancel(ctx, connection)
	sender, err := i.exchangeHello(connection, false)
	if err != nil {
		return err
	}
	if sender.IsTransfer {
		return i.receiveTransfer(idleConnection{connection, transferIdleTimeout}, sender)
	}
	i.tasks.Go(func() {
		for waitForDuration(ctx, keepaliveInterval) {
			if _, err := connection.Write([]byte{0}); err != nil {
				cancel()
			}
		}
	})
	return i.receiveFrames(ctx, bufio.NewReaderSize(connection, streamBufferBytes), sender)
}

func (i *incarnation) receiveFrames(ctx context.Context, source io.Reader, sender *hello) error {
	for {
		received, err := readFrame(source, maxFrameBytes)
		if err != nil {
			return err
		}
		handle, err := decodeFrame(i.names.getID(sender.Name), received)
		if err != nil {
			return err
		}
		err = i.postEvent(ctx, func(l *loop) error {
			if !l.isCurrentSender(sender) {
				return l.receiveUnlinkedFrame(received)
			}
			return handle(l)
		})
		if err != nil {
			return err
		}
	}
}
