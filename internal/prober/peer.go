package prober

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
	"gossipmap/protocol"
)

// maxConcurrentDials keeps a new shard from delaying heartbeats, which would
// make the leader move the shard again.
const maxConcurrentDials = 128

// peerConnection keeps one connection to one peer.
type peerConnection struct {
	prober *Prober
	index  measurement.PeerIndex
	entry  gossip.DirectoryEntry
	// assigned is false once the peer has left the shard. The connection then
	// stays open until lastBatch is observed.
	assigned  bool
	lastBatch *batchRecorder

	// stream is the current connection or connection attempt, or nil.
	stream         *Stream
	nextDialAt     time.Duration
	redialInterval time.Duration
}

func (c *peerConnection) isUsable() bool {
	return c.stream != nil && c.stream.connection != nil && c.stream.waitTime < timing.AnswerTimeout
}

// runTimers dials, pings or closes the connection as its timers require.
func (c *peerConnection) runTimers(now time.Duration) {
	switch s := c.stream; {
	case s != nil && len(s.pending) > 0:
		// Counting calls excludes the time for which this process was paused.
		if s.waitTime += timing.MaintenanceInterval; s.waitTime > timing.CloseTimeout {
			c.disconnect()
		}
	case !c.assigned && (!slices.Contains(c.prober.batches, c.lastBatch) || c.lastBatch.submitted):
		c.disconnect()
		delete(c.prober.peersByIndex, c.index)
	case s == nil && now >= c.nextDialAt && c.prober.dialCount < maxConcurrentDials:
		c.stream = newStream(c)
		c.prober.Runtime.DialPeer(c.entry, c.stream)
	case s != nil && now-s.lastSentAt > timing.KeepaliveInterval:
		c.sendRequest(nil, 0, nil, nil)
	}
}

// sendRequest reports whether the request may have been written. It refuses a
// request that could exceed the peer's limit on queries.
func (c *peerConnection) sendRequest(batch *batchRecorder, grant budget.GrantID, messages, query []gossip.Message) bool {
	if !c.isUsable() {
		return false
	}
	s, now := c.stream, c.prober.Runtime.ReadClock()
	s.answerTimes = slices.DeleteFunc(s.answerTimes, func(at time.Duration) bool { return now-at > gossip.FloodWindow })
	if len(s.pending)+len(s.answerTimes) >= gossip.QueryFrameLimit-1 {
		return false
	}
	s.requestCount++
	s.lastSentAt = now
	s.pending = append(s.pending, request{id: s.requestCount, batch: batch, grant: grant, sentAt: now})
	if err := s.connection.Send(protocol.Request{ID: s.requestCount, Messages: messages, Query: query}); err != nil {
		s.HandleClose(err)
	}
	return true
}

func (c *peerConnection) disconnect() {
	if c.stream != nil {
		c.stream.close()
		c.stream = nil
	}
	c.redialInterval = min(max(2*c.redialInterval, timing.MinRedialInterval), timing.MaxRedialInterval)
	c.nextDialAt = c.prober.Runtime.ReadClock() + c.redialInterval
}

func (p *Prober) maintainPeers(now time.Duration) {
	p.nextMaintenanceAt, p.usable = now+timing.MaintenanceInterval, bitset.New(0)
	for _, peer := range p.peers {
		if peer.runTimers(now); peer.isUsable() {
			p.usable.Set(uint(peer.index))
		}
	}
	if len(p.peers) > len(p.peersByIndex) {
		p.peers = slices.DeleteFunc(p.peers, func(peer *peerConnection) bool { return p.peersByIndex[peer.index] != peer })
	}
	p.Statistics.ConnectionCount = int(p.usable.Count())
}
