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

// maxDialsPerMaintenance keeps a new shard from delaying heartbeats, which would
// make the leader move the shard again.
const maxDialsPerMaintenance = 192

// peerConnection keeps one connection to one peer.
type peerConnection struct {
	prober *Prober
	index  measurement.PeerIndex
	entry  gossip.DirectoryEntry
	// isAssigned is false once the peer has left the shard. The connection then
	// stays open until lastBatch is observed.
	isAssigned bool
	lastBatch  *batchRecorder

	// stream is the current connection or connection attempt, or nil.
	stream         *Stream
	hasConnected   bool
	nextDialAt     time.Duration
	redialInterval time.Duration
	// dialFailureCount selects the address. dialError is empty after a successful dial.
	dialFailureCount int
	dialError        string
}

func (c *peerConnection) isUsable() bool {
	return c.stream != nil && c.stream.connection != nil && c.stream.waitTime < timing.AnswerTimeout
}

func (c *peerConnection) isNeeded() bool {
	last := c.lastBatch
	return c.isAssigned || slices.Contains(c.prober.batches, last) && last.layerCount > 0 && last.state != recorderSubmitted
}

// runTimers pings or closes the connection as its timers require, and reports whether a dial is due.
func (c *peerConnection) runTimers(now time.Duration) bool {
	switch s := c.stream; {
	case s != nil && len(s.pending) > 0:
		// Counting calls excludes the time for which this process was paused.
		if s.waitTime += timing.MaintenanceInterval; s.waitTime > timing.CloseTimeout {
			c.disconnect()
		}
	case !c.isNeeded():
		c.disconnect()
		delete(c.prober.peersByIndex, c.index)
	case s == nil:
		return now >= c.nextDialAt
	case s.connection != nil && now-s.lastSentAt > timing.KeepaliveInterval:
		s.sendRequest(keepalive{}, nil, nil)
	}
	return false
}

func (c *peerConnection) disconnect() {
	if c.stream != nil {
		c.stream.close(false)
		c.stream = nil
	}
	limit := timing.DeadRedialInterval
	if c.hasConnected {
		limit = timing.MaxRedialInterval
	}
	if c.dialError == "" || c.dialFailureCount%(1+len(c.entry.AlternateAddresses)) == 0 { // otherwise an address is untried
		c.redialInterval = min(max(2*c.redialInterval, timing.MinRedialInterval), limit)
		c.nextDialAt = c.prober.Runtime.ReadClock() + c.redialInterval
	}
}

func (p *Prober) maintainPeers(now time.Duration) {
	p.nextMaintenanceAt, p.usable, p.dialErrors = now+timing.MaintenanceInterval, bitset.New(0), map[string]int{}
	p.maxLeg = 0
	clear(p.slowPeers)
	dialCount := 0
	for _, peer := range p.peers {
		if peer.runTimers(now) && dialCount < maxDialsPerMaintenance {
			dialCount++
			p.streamCount++
			peer.stream = &Stream{peer: peer, number: p.streamCount, lastSentAt: now}
			p.Runtime.DialPeer(peer.entry.SelectAddress(peer.dialFailureCount), peer.stream)
		}
		if peer.isUsable() {
			p.usable.Set(uint(peer.index))
			if p.maxLeg = max(p.maxLeg, peer.stream.getLeg()); peer.stream.minRoundTrip >= control.RoundTripUnit {
				p.slowPeers[peer.index] = uint8(min(peer.stream.minRoundTrip, maxRoundTrip) / control.RoundTripUnit)
			}
		} else if peer.dialError != "" {
			p.dialErrors[peer.dialError]++
		}
	}
	if len(p.peers) > len(p.peersByIndex) {
		p.peers = slices.DeleteFunc(p.peers, func(peer *peerConnection) bool { return p.peersByIndex[peer.index] != peer })
	}
	p.Statistics.ConnectionCount = int(p.usable.Count())
}
