package native

import (
	"context"
	"fmt"
	"sync"

	"gossipmap/gossip/wire"
	"gossipmap/protocol"
)

// receiver is the receiving half of a connection: it decodes the stream and calls the Handler.
type receiver struct {
	handler         protocol.Handler
	handshakeOnce   sync.Once
	handshakeResult chan error

	// mutex serializes the calls of handler, and guards the fields below.
	mutex sync.Mutex
	// isOpen is true from a successful handshake until HandleClose.
	isOpen bool
	// partialFrame holds the start of a frame whose end has not been read.
	partialFrame []byte
}

func newReceiver(handler protocol.Handler) *receiver {
	return &receiver{handler: handler, handshakeResult: make(chan error, 1)}
}

// endHandshake reports whether err became the result of the handshake. Only the first call sets it.
func (r *receiver) endHandshake(err error) (isFirst bool) {
	r.handshakeOnce.Do(func() {
		r.handshakeResult <- err
		isFirst = true
	})
	return isFirst
}

func (r *receiver) waitForHandshake(ctx context.Context) error {
	stopCancellation := context.AfterFunc(ctx, func() { r.endHandshake(ctx.Err()) })
	defer stopCancellation()
	return <-r.handshakeResult
}

// hasPartialFrame may be called only by the goroutine that calls handleData.
func (r *receiver) hasPartialFrame() bool { return len(r.partialFrame) > 0 }

// handleData dispatches the frames that data completes, and uses frame as scratch space.
// receivedAt is the arrival of the last byte of data, and so only bounds that of earlier frames.
func (r *receiver) handleData(data []byte, receivedAt protocol.Timestamp, frame *wire.Frame) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.partialFrame) > 0 {
		r.partialFrame = append(r.partialFrame, data...)
		data = r.partialFrame
	}
	for {
		size, err := wire.DecodeFrame(data, frame)
		if size == 0 {
			r.partialFrame = append(r.partialFrame[:0], data...)
			return err
		}
		data = data[size:]
		frameTime := protocol.Timestamp{At: receivedAt.At, IsUpperBound: receivedAt.IsUpperBound || len(data) > 0}
		if err := r.dispatchFrame(frame, frameTime); err != nil {
			return err
		}
	}
}

func (r *receiver) dispatchFrame(frame *wire.Frame, receivedAt protocol.Timestamp) error {
	switch {
	case r.isOpen && frame.Type == wire.TypeMessages:
		r.handler.HandleEcho(frame.Messages, receivedAt)
	case r.isOpen && frame.Type == wire.TypeAnswer:
		r.handler.HandleAnswer(frame.RequestID, frame.Held, receivedAt)
	case frame.Type == wire.TypeAccept && r.endHandshake(nil):
		r.isOpen = true
	case frame.Type == wire.TypeClose:
		return fmt.Errorf("%w: %q", protocol.ErrClosedByPeer, frame.Reason)
	default:
		return fmt.Errorf("unexpected %s frame from peer", frame.Type)
	}
	return nil
}

// handleClose fails the handshake with err, or makes the last call of the Handler.
func (r *receiver) handleClose(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.endHandshake(err)
	if r.isOpen {
		r.isOpen = false
		r.handler.HandleClose(err)
	}
}
