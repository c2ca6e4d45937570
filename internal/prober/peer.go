package prober

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// peerConnection keeps one connection to one peer.
type peerConnection struct {
	prober *Prober
	index  measurement.PeerIndex
	// slot is valid once the entry is live.
	slot slotIndex
	// stream is the current connection or connection attempt, or nil.
	stream *Stream
	// isAssigned is false once the peer has left the shard. The connection then
	// stays open until lastBatch is observed.
	isAssigned bool
	lastBatch  *batchRecorder
	// hasLostRequest is true from the close of a connection with an unanswered request until the next answer.
	hasLostRequest bool

	dialClass      dialClass
	nextDialAt     time.Duration
	redialInterval time.Duration
	// dialFailureCount selects the address. dialError is empty after a successful dial.
	dialFailureCount int
	dialError        string
	entry            gossip.DirectoryEntry
}

func (c *peerConnection) isUsable() bool {
	return c.stream != nil && c.stream.connection != nil && c.stream.waitTime < timing.AnswerTimeout
}

func (c *peerConnection) isNeeded() bool {
	last := c.lastBatch
	return c.isAssigned || slices.Contains(c.prober.batches, last) && last.layerCount > 0 && last.state != recorderSubmitted
}

// runTimers pings or closes the connection as its timers require.
func (c *peerConnection) runTimers(now time.Duration) {
	switch s := c.stream; {
	case s != nil && len(s.pending) > 0:
		if s.waitTime += min(c.prober.unmaintainedTime, now-s.pending[0].sentAt); s.waitTime > timing.CloseTimeout {
			c.disconnect()
		}
	case !c.isNeeded():
		c.removeFromProber()
	case s != nil && s.connection != nil && now-s.lastSentAt > timing.KeepaliveInterval:
		s.sendRequest(keepalive{}, nil, nil)
	}
}

func (c *peerConnection) startDial(now time.Duration) *Stream {
	c.prober.streamCount++
	c.stream = &Stream{peer: c, number: c.prober.streamCount, lastSentAt: now}
	c.stream.pending, c.stream.answerTimes = c.stream.initialPending[:0], c.stream.initialAnswerTimes[:0]
	c.prober.Runtime.DialPeer(c.entry.SelectAddress(c.dialFailureCount), c.stream)
	return c.stream
}

// markLive records that the entry has accepted a connection of this or another prober.
func (c *peerConnection) markLive() {
	if c.dialClass != dialLive {
		c.prober.peers, c.nextDialAt, c.redialInterval = append(c.prober.peers, c), 0, 0
		c.prober.dials.scheduleDial(c, dialLive)
		c.slot = c.prober.getSlotIndex(c.index)
		c.prober.slots[c.slot].peer = c
	}
}

// replaceEntry makes the next dial use the addresses of entry, without a back-off. An open connection stays open.
func (c *peerConnection) replaceEntry(entry gossip.DirectoryEntry) {
	if c.stream != nil && c.stream.connection == nil {
		c.closeStream()
	}
	c.entry, c.dialFailureCount, c.nextDialAt, c.redialInterval = entry, 0, 0, 0
	c.prober.session.reportedUsable = nil // control.Heartbeat.AddressIndexes refers to entry
	if c.prober.dials.setError(c, ""); c.dialClass == dialRetry {
		c.dialClass = dialDeferred
	}
}

func (c *peerConnection) closeStream() {
	if c.stream != nil {
		c.stream.close(false)
		c.stream = nil
	}
}

// disconnect closes the connection and schedules the next dial.
func (c *peerConnection) disconnect() {
	c.closeStream()
	class, limit := c.dialClass, timing.MaxRedialInterval
	if c.dialError == "" || c.getAddressIndex() == 0 { // otherwise an address is untried
		c.prober.dials.reportFailure(c)
		if class != dialLive {
			if class = dialRetry; c.prober.Statistics.ConnectionCount > 0 { // otherwise the prober's own network may be down
				limit = timing.DeadRedialInterval
			}
		}
		c.redialInterval = min(max(2*c.redialInterval, timing.MinRedialInterval), limit)
		c.nextDialAt = c.prober.Runtime.ReadClock() + c.redialInterval
	}
	c.prober.dials.scheduleDial(c, class)
}

func (c *peerConnection) removeFromProber() {
	c.closeStream()
	if c.isAssigned = false; c.dialClass == dialLive {
		c.prober.slots[c.slot].peer = nil
	}
	c.prober.dials.setError(c, "")
	delete(c.prober.peersByIndex, c.index)
}

func (p *Prober) maintainPeers(now time.Duration) {
	p.usable, p.maxLeg = bitset.New(0), 0
	clear(p.slowPeers)
	liveCount := 0
	for _, peer := range p.peers {
		if peer.runTimers(now); !peer.isAssigned && p.peersByIndex[peer.index] != peer {
			continue
		}
		p.peers[liveCount] = peer
		liveCount++
		if peer.isUsable() {
			p.usable.Set(uint(peer.index))
			if p.maxLeg = max(p.maxLeg, peer.stream.getLeg()); peer.stream.minRoundTrip >= control.RoundTripUnit {
				p.slowPeers[peer.index] = uint8(min(peer.stream.minRoundTrip, maxRoundTrip) / control.RoundTripUnit)
			}
		}
	}
	p.peers = slices.Delete(p.peers, liveCount, len(p.peers))
	p.Statistics.ConnectionCount, p.unmaintainedTime, p.hasConnectionChanged = int(p.usable.Count()), 0, false
}

func (c *peerConnection) getAddressIndex() int {
	return c.dialFailureCount % (1 + len(c.entry.AlternateAddresses))
}

// listAddressIndexes returns control.Heartbeat.AddressIndexes.
func (p *Prober) listAddressIndexes() map[measurement.PeerIndex]uint8 {
	indexes := map[measurement.PeerIndex]uint8{}
	for _, peer := range p.peers {
		if peer.isUsable() && peer.getAddressIndex() > 0 {
			indexes[peer.index] = uint8(peer.getAddressIndex())
		}
	}
	return indexes
}
