package prober

import (
	"context"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
	"gossipmap/protocol"
)

const (
	// answerTimeout is how long a query may stay unanswered before its connection
	// is unusable. After closeTimeout the connection is replaced.
	answerTimeout     = 3 * time.Second
	closeTimeout      = 20 * time.Second
	keepaliveInterval = gossip.IdleTimeout / 3
	maxRedialInterval = time.Second
	// maxConcurrentDials keeps a new shard from delaying heartbeats, which would
	// make the leader move the shard again.
	maxConcurrentDials = 128
)

// peerConnection keeps one connection to one peer.
type peerConnection struct {
	prober *Prober
	index  measurement.PeerIndex
	entry  gossip.DirectoryEntry
	// assigned is false once the peer has left the shard. The connection then
	// stays open until lastBatch is observed.
	assigned  bool
	lastBatch *BatchRecorder

	// stream is the current connection or connection attempt, or nil.
	stream         *stream
	nextDialAt     time.Duration
	redialInterval time.Duration
}

func (c *peerConnection) isUsable() bool {
	return c.stream != nil && c.stream.connection != nil && c.stream.waitTime < answerTimeout
}

// runTimers dials, pings or closes the connection as its timers require.
func (c *peerConnection) runTimers(ctx context.Context, now time.Duration) {
	switch s := c.stream; {
	case s != nil && len(s.pending) > 0:
		// Counting calls excludes the time for which this process was paused.
		if s.waitTime += maintenanceInterval; s.waitTime > closeTimeout {
			c.disconnect()
		}
	case !c.assigned && (!slices.Contains(c.prober.batches, c.lastBatch) || c.lastBatch.submitted):
		c.remove()
	case s == nil && now >= c.nextDialAt && c.prober.dialCount.Load() < maxConcurrentDials:
		c.prober.dialCount.Add(1)
		s, entry := newStream(c), c.entry
		c.stream = s
		c.prober.background.Go(func() { s.dial(ctx, entry) })
	case s != nil && now-s.lastSentAt > keepaliveInterval:
		c.sendRequest(nil, 0, nil, nil)
	}
}

// sendRequest reports whether the request may have been written. It refuses a
// request that could exceed the peer's limit on queries.
func (c *peerConnection) sendRequest(batch *BatchRecorder, grant budget.GrantID, messages, query []gossip.Message) bool {
	if !c.isUsable() {
		return false
	}
	s, now := c.stream, c.prober.readClock()
	s.answerTimes = slices.DeleteFunc(s.answerTimes, func(at time.Duration) bool { return now-at > gossip.FloodWindow })
	if len(s.pending)+len(s.answerTimes) >= gossip.QueryFrameLimit-1 {
		return false
	}
	s.requestCount++
	s.lastSentAt = now
	s.pending = append(s.pending, request{id: s.requestCount, batch: batch, grant: grant, sentAt: now})
	if err := s.connection.Send(protocol.Request{ID: s.requestCount, Messages: messages, Query: query}); err != nil {
		s.handleFailure(err)
	}
	return true
}

func (c *peerConnection) disconnect() {
	if c.stream != nil {
		c.stream.close()
		c.stream = nil
	}
	c.redialInterval = min(max(2*c.redialInterval, redialInterval), maxRedialInterval)
	c.nextDialAt = c.prober.readClock() + c.redialInterval
}

func (c *peerConnection) remove() {
	c.disconnect()
	delete(c.prober.peers, c.index)
}
