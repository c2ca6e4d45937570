package prober

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/protocol"
)

// request is an unanswered query: a keepalive if batch is nil, otherwise a
// granted write, or the check if grant is 0.
type request struct {
	id     uint32
	batch  *BatchRecorder
	grant  budget.GrantID
	sentAt time.Duration
}

// stream is one connection to a peer. It implements protocol.Handler, and
// ignores events once it is no longer the peer's current stream.
type stream struct {
	peer   *peerConnection
	number uint32
	// connection is nil during the dial.
	connection   protocol.Connection
	requestCount uint32
	pending      []request
	answerTimes  []time.Duration
	lastSentAt   time.Duration
	// waitTime is how long requests have been pending without an answer.
	waitTime time.Duration
}

func newStream(peer *peerConnection) *stream {
	peer.prober.connectionCount++
	return &stream{peer: peer, number: peer.prober.connectionCount, lastSentAt: peer.prober.readClock()}
}

// runIfCurrent calls action under the prober's mutex, and reports whether it did.
func (s *stream) runIfCurrent(action func(p *Prober)) bool {
	p := s.peer.prober
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.peer.stream != s {
		return false
	}
	action(p)
	return true
}

func (s *stream) dial(ctx context.Context, entry gossip.DirectoryEntry) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := s.peer.prober.config.PeerDialer.Dial(ctx, entry, s)
	s.peer.prober.dialCount.Add(-1)
	if err != nil {
		s.HandleClose(err)
	} else if !s.runIfCurrent(func(*Prober) { s.connection = connection }) {
		_ = connection.Close()
	}
}

// HandleEcho implements protocol.Handler.
func (s *stream) HandleEcho(messages []gossip.Message, receivedAt protocol.Timestamp) {
	s.runIfCurrent(func(p *Prober) {
		p.updates.AddEcho(p.batches, s.peer.index, s.number, messages, receivedAt.At.Sub(p.start.Local))
	})
}

// HandleAnswer implements protocol.Handler.
func (s *stream) HandleAnswer(requestID uint32, held []bool, receivedAt protocol.Timestamp) {
	s.runIfCurrent(func(p *Prober) {
		index := slices.IndexFunc(s.pending, func(r request) bool { return r.id == requestID })
		if index < 0 {
			return
		}
		answered, at := s.pending[index], receivedAt.At.Sub(p.start.Local)
		batch := answered.batch
		if batch != nil && len(held) != 1+len(batch.Layers) {
			s.handleFailure(fmt.Errorf("the answer has %d entries, expected %d", len(held), 1+len(batch.Layers)))
			return
		}
		s.pending, s.answerTimes = slices.Delete(s.pending, index, index+1), append(s.answerTimes, at)
		s.waitTime, s.peer.redialInterval = 0, 0
		switch {
		case answered.grant != 0:
			p.updates.AddAnswer(batch.Batch, answered.grant, at, s.peer.index, held)
		case batch != nil:
			batch.RecordCheckAnswer(s.peer.index, s.number, held, at-answered.sentAt)
		}
	})
}

// HandleClose implements protocol.Handler.
func (s *stream) HandleClose(err error) { s.runIfCurrent(func(*Prober) { s.handleFailure(err) }) }

// handleFailure disconnects. Pending writes are reported as failed only if the
// peer closed the connection. In any other case they can still arrive.
func (s *stream) handleFailure(err error) {
	p := s.peer.prober
	p.config.Logger.Debug("peer connection failed", "peer", s.peer.entry.ID, "error", err)
	if errors.Is(err, protocol.ErrClosedByPeer) {
		for _, r := range s.pending {
			if r.grant != 0 {
				p.updates.Add(control.UpdateFailed, r.batch.Batch, r.grant, p.readClock(), s.peer.index)
			}
		}
	}
	s.peer.disconnect()
}

func (s *stream) close() {
	if s.connection != nil {
		_ = s.connection.Close()
	}
	for _, r := range s.pending {
		if r.batch != nil && r.grant == 0 {
			r.batch.UnansweredCount--
		}
	}
}
