package prober

import (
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
	batch  *batchRecorder
	grant  budget.GrantID
	sentAt time.Duration
}

// Stream is one connection to a peer. It ignores events once it is no longer the peer's
// current stream. Its methods correspond to those of protocol.Handler.
type Stream struct {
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

func newStream(peer *peerConnection) *Stream {
	p := peer.prober
	p.streamCount++
	p.dialCount++
	return &Stream{peer: peer, number: p.streamCount, lastSentAt: p.Runtime.ReadClock()}
}

func (s *Stream) isCurrent() bool { return s.peer.stream == s }

// HandleDial reports the result of Runtime.DialPeer, exactly once.
func (s *Stream) HandleDial(connection protocol.Connection, err error) {
	s.peer.prober.dialCount--
	switch {
	case err != nil:
		s.HandleClose(err)
	case s.isCurrent():
		s.connection = connection
	default:
		_ = connection.Close()
	}
}

// HandleEcho records the messages of one relayed frame.
func (s *Stream) HandleEcho(messages []gossip.Message, at time.Duration) {
	if p := s.peer.prober; s.isCurrent() {
		p.updates.addEcho(p.batches, s.peer.index, s.number, messages, at)
	}
}

// HandleAnswer records the answer to a request.
func (s *Stream) HandleAnswer(requestID uint32, held []bool, at time.Duration) {
	index := slices.IndexFunc(s.pending, func(r request) bool { return r.id == requestID })
	if index < 0 || !s.isCurrent() {
		return
	}
	answered := s.pending[index]
	batch := answered.batch
	if batch != nil && len(held) != 1+len(batch.Layers) {
		s.HandleClose(fmt.Errorf("the answer has %d entries, expected %d", len(held), 1+len(batch.Layers)))
		return
	}
	s.pending, s.answerTimes = slices.Delete(s.pending, index, index+1), append(s.answerTimes, at)
	s.waitTime, s.peer.redialInterval = 0, 0
	switch {
	case answered.grant != 0:
		s.peer.prober.updates.addAnswer(batch.Batch, answered.grant, at, s.peer.index, held)
	case batch != nil:
		batch.recordCheckAnswer(s.peer.index, s.number, held, at-answered.sentAt)
	}
}

// HandleClose disconnects. Pending writes are reported as failed only if the
// peer closed the connection. In any other case they can still arrive.
func (s *Stream) HandleClose(err error) {
	if !s.isCurrent() {
		return
	}
	p := s.peer.prober
	p.Logger.Debug("peer connection failed", "peer", s.peer.entry.ID, "error", err)
	if errors.Is(err, protocol.ErrClosedByPeer) {
		for _, r := range s.pending {
			if r.grant != 0 {
				p.updates.addEvent(control.UpdateFailed, r.batch.Batch, r.grant, p.Runtime.ReadClock(), s.peer.index)
			}
		}
	}
	s.peer.disconnect()
}

func (s *Stream) close() {
	if s.connection != nil {
		_ = s.connection.Close()
	}
	for _, r := range s.pending {
		if r.batch != nil && r.grant == 0 {
			r.batch.unansweredCount--
		}
	}
}
