package prober

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// stallTime is the age of an unanswered query at which its connection counts as stalled.
const stallTime = 1500 * time.Millisecond

// maxRoundTrip bounds the round trips that count as a delay of the path.
const maxRoundTrip = time.Second

// Timestamp is a protocol.Timestamp on the prober's clock.
type Timestamp struct {
	At           time.Duration
	IsUpperBound bool
}

// request is the purpose of a query. At most one of its methods is called for each query.
type request interface {
	handleAnswer(stream *Stream, held []bool, roundTrip time.Duration, received Timestamp)
	handleLoss(isClosedByPeer bool)
}

type keepalive struct{}

func (keepalive) handleAnswer(*Stream, []bool, time.Duration, Timestamp) {}
func (keepalive) handleLoss(bool)                                        {}

type pendingQuery struct {
	request
	id           uint32
	versionCount int
	sentAt       time.Duration
}

// Stream is one connection to a peer. It ignores events once it is no longer the peer's
// current stream. Its methods correspond to those of protocol.Handler.
type Stream struct {
	// connection is nil during the dial. The fields up to minRoundTrip, which maintainPeers reads, fill one cache line.
	connection protocol.Connection
	pending    []pendingQuery
	lastSentAt time.Duration
	// waitTime is how long requests have been pending without an answer.
	waitTime time.Duration
	// minRoundTrip starts as the duration of the dial.
	minRoundTrip time.Duration

	peer                 *peerConnection
	number, requestCount uint32
	answerTimes          []time.Duration
	// backlogUntil covers the frames that arrive behind the answer to a stalled query.
	backlogUntil time.Duration
	// answerTimes and pending start in these arrays.
	initialAnswerTimes [6]time.Duration
	initialPending     [2]pendingQuery
}

func (s *Stream) isCurrent() bool { return s.peer.stream == s }

// canQuery reports whether one more request stays within the peer's limit on queries.
func (s *Stream) canQuery(now time.Duration) bool {
	s.answerTimes = slices.DeleteFunc(s.answerTimes, func(at time.Duration) bool { return now-at > gossip.FloodWindow })
	return len(s.pending)+len(s.answerTimes) < gossip.QueryFrameLimit-1
}

// getLeg estimates the time from the peer to the prober. It is low enough for most asymmetric
// paths, and the leader's clock test finds the others.
func (s *Stream) getLeg() time.Duration { return s.getPathRoundTrip() * 2 / 5 }

func (s *Stream) wasStalled(at time.Duration) bool {
	return at < s.backlogUntil || len(s.pending) > 0 && at-s.pending[0].sentAt > stallTime
}

func (s *Stream) sendRequest(purpose request, messages, query []gossip.Message) {
	s.requestCount++
	s.lastSentAt = s.peer.prober.Runtime.ReadClock()
	s.pending = append(s.pending, pendingQuery{purpose, s.requestCount, len(query), s.lastSentAt})
	if err := s.connection.Send(protocol.Request{ID: s.requestCount, Messages: messages, Query: query}); err != nil {
		s.HandleClose(err)
	}
}

// HandleDial reports the result of Runtime.DialPeer, exactly once.
func (s *Stream) HandleDial(connection protocol.Connection, err error) {
	switch {
	case !s.isCurrent():
		if err == nil {
			_ = connection.Close()
		}
	case err != nil:
		s.peer.dialFailureCount++
		s.peer.prober.dials.setError(s.peer, describeCause(err))
		s.HandleClose(err)
	default:
		s.connection, s.minRoundTrip = connection, s.peer.prober.Runtime.ReadClock()-s.lastSentAt
		s.peer.prober.dials.recordSuccess(s.peer)
		s.peer.markLive()
		s.peer.prober.hasConnectionChanged = true
		if s.peer.hasLostRequest { // a path can pass handshakes and nothing else, so only an answer makes s usable
			s.waitTime = timing.AnswerTimeout
			s.sendRequest(keepalive{}, nil, nil)
		}
	}
}

// describeCause returns the innermost error, which names no peer.
func describeCause(err error) string {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return strings.ToValidUTF8(fmt.Sprintf("%.100s", err), "?")
}

// HandleEcho records the messages of one relayed frame.
func (s *Stream) HandleEcho(messages []gossip.Message, received Timestamp) {
	if !s.isCurrent() {
		return
	}
	if round := s.peer.prober.round; round != nil {
		round.recordEchoes(s.peer.index, messages)
		return
	}
	s.recordSeedEcho(messages, received)
	p := s.peer.prober
	if s.connection == nil { // an echo can precede HandleDial
		s.peer.slot = p.getSlotIndex(s.peer.index)
	}
	for index := range messages {
		message := &messages[index]
		switch {
		case uint32(message.Channel>>32) != p.scope.ClusterID:
			p.anomalies.HasForeignEcho, p.anomalies.HasForeignLayers = true, p.anomalies.HasForeignLayers || message.Sequence > 0
			p.standing.grant = nil // only a leader can back off
		case slices.Contains(p.scope.StagedVersions, *message):
			p.anomalies.StagedEchoPeer = new(s.peer.index)
		default:
			s.recordLeak(message, received)
		}
		for _, batch := range p.batches {
			if batch.Channel == message.Channel {
				batch.recordEcho(s, message, received)
			}
		}
	}
}

// HandleAnswer records the answer to a request.
func (s *Stream) HandleAnswer(requestID uint32, held []bool, received Timestamp) {
	index := slices.IndexFunc(s.pending, func(query pendingQuery) bool { return query.id == requestID })
	if index < 0 {
		return
	}
	answered := s.pending[index]
	if len(held) != answered.versionCount {
		s.HandleClose(fmt.Errorf("the answer has %d entries, expected %d", len(held), answered.versionCount))
		return
	}
	if received.At-answered.sentAt > stallTime {
		s.backlogUntil = received.At + stallTime
	}
	s.pending, s.answerTimes = slices.Delete(s.pending, index, index+1), append(s.answerTimes, received.At)
	if s.waitTime >= timing.AnswerTimeout {
		s.peer.prober.hasConnectionChanged = true
	}
	s.waitTime, s.peer.redialInterval, s.peer.hasLostRequest = 0, 0, false
	s.minRoundTrip = min(s.minRoundTrip, received.At-answered.sentAt)
	answered.handleAnswer(s, held, received.At-answered.sentAt, received)
}

// HandleClose disconnects.
func (s *Stream) HandleClose(err error) {
	if s.isCurrent() {
		s.peer.prober.Logger.Debug("peer connection failed", "peer", s.peer.entry.ID, "error", err)
		s.close(errors.Is(err, protocol.ErrClosedByPeer))
		s.peer.disconnect()
	}
}

// close is idempotent.
func (s *Stream) close(isClosedByPeer bool) {
	if s.connection != nil {
		_ = s.connection.Close()
		s.peer.prober.hasConnectionChanged = true
	}
	for _, lost := range s.pending {
		s.peer.hasLostRequest = true
		lost.handleLoss(isClosedByPeer)
	}
	s.connection, s.pending = nil, nil
}
