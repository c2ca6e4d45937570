// Package peer implements the rules of an emulated peer without I/O. The
// emulator and the simulator both run it. docs/network-rules.md states the rules.
//
// For each arriving frame the caller must:
//  1. pass its message count to Meter.AdmitLinkMessages or Meter.AdmitProberMessages;
//  2. pass the accepted prefix to Peer.Receive;
//  3. send Relay.SelectMessages on each of the peer's connections;
//  4. close the connection and call Gate.Ban or Gate.BanPeer if the Meter demands it.
//
// Times are non-negative offsets from an origin that the caller chooses. No type
// is safe for concurrent use.
package peer

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/lab/network"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/truth"
)

// ConnectionID is the caller's handle for a connection. It must be unique among
// the past and present connections of one peer.
type ConnectionID uint32

// Peer is the message pool of one peer.
type Peer struct {
	// channels is ordered by expiresAt. Lookups start at the end, where the
	// active channels are; expiry and eviction remove from the start.
	channels []channelEntry
	// No held channel has an ID above maxID, and no ignored one above maxIgnoredID. That spares a new channel both searches.
	maxID, maxIgnoredID uint64
	rules               scenario.PeerRules
	isSilent            bool
	heldCount           int
	// now is the latest time that the caller has passed.
	now time.Duration
	// nextExpiryAt is a lower bound of the time at which a channel expires.
	nextExpiryAt time.Duration
	// ignored is ordered by until.
	ignored []ignoredChannel
	// spare is the last removed channel, for reuse, or nil.
	spare *channel
}

// channelEntry repeats the ID of a channel, so that a lookup reads contiguous memory.
type channelEntry struct {
	id uint64
	*channel
}

type ignoredChannel struct {
	id    uint64
	until time.Duration
}

// New returns a peer with an empty pool and the default pool rules. A silent
// peer stores but never relays.
func New(rules gossip.Rules, isSilent bool) *Peer {
	peerRules := scenario.NewDefault().Network.GetClassRules(scenario.PeerClass{})
	peerRules.Rules = rules
	return &Peer{rules: peerRules, isSilent: isSilent}
}

// NewGenerated returns the empty pool of a generated peer.
func NewGenerated(generated *network.Peer) Peer {
	return Peer{rules: generated.Rules, isSilent: generated.Kind == truth.KindSilent}
}

// SetCapacity makes a peer with an empty pool evict above messageCount messages instead of its pool size.
func (p *Peer) SetCapacity(messageCount int) { p.rules.PoolSize = messageCount }

// GetRules returns the peer's flood limit and replacement bump.
func (p *Peer) GetRules() gossip.Rules { return p.rules.Rules }

// getExpiryTime returns when a channel expires whose last store is now.
func (p *Peer) getExpiryTime() time.Duration {
	if p.rules.ChannelExpiry == 0 {
		return network.Never
	}
	return p.now + p.rules.ChannelExpiry
}

// Receive applies the storage rules to the messages of one frame, in order, and
// returns what the peer relays as a result. It does not retain messages. A value
// of now below an earlier one counts as that earlier one.
func (p *Peer) Receive(now time.Duration, sender ConnectionID, messages []gossip.Message) Relay {
	p.advanceTime(now)
	var relay Relay
	for index := range messages {
		p.receiveMessage(sender, &messages[index], &relay)
	}
	return relay
}

// Has reports whether the peer holds exactly this version, staged or not.
func (p *Peer) Has(now time.Duration, version *gossip.Message) bool {
	p.advanceTime(now)
	channelIndex := p.findChannel(version.Channel)
	if channelIndex < 0 {
		return false
	}
	channel := p.channels[channelIndex].channel
	index, isHeld := channel.findSequence(version.Sequence)
	return isHeld && channel.isSameVersion(index, version)
}

// PrefetchFrame reads what Receive usually needs for messages. See eventqueue.Queue.Prefetch.
func (p *Peer) PrefetchFrame(messages []gossip.Message) int {
	sum := int(p.nextExpiryAt)
	for index := range messages {
		sum += int(messages[index].Rank)
	}
	if count := len(p.channels); count > 0 {
		latest := p.channels[count-1].channel
		sum += latest.releasedCount + int(latest.initialKeys[0].rank+latest.initialKeys[initialChannelCapacity-1].rank)
	}
	return sum
}

func (p *Peer) receiveMessage(sender ConnectionID, message *gossip.Message, relay *Relay) {
	channelIndex := p.findChannel(message.Channel)
	if channelIndex < 0 {
		if p.now < p.getIgnoreEnd(message.Channel) {
			return
		}
		channelIndex = len(p.channels)
		p.channels = append(p.channels, channelEntry{message.Channel, newChannel(message.Channel, p.spare)})
		p.spare, p.maxID = nil, max(p.maxID, message.Channel)
	}
	channel := p.channels[channelIndex].channel
	index, isHeld := channel.findSequence(message.Sequence)
	switch {
	case !isHeld:
		if !channel.insertVersion(index, sender, message) {
			return
		}
		p.heldCount++
	case index < channel.releasedCount && !p.rules.CanReplace(message.Rank, channel.keys[index].rank):
		return // the most frequent case, which reads no payload
	case channel.isSameVersion(index, message):
		channel.addSender(index, sender)
		return
	case p.rules.CanReplace(message.Rank, channel.keys[index].rank):
		channel.setVersion(index, sender, message)
	default:
		return
	}
	if end := channel.releaseFrom(index); end > index && !p.isSilent {
		channel.appendToRelay(index, end, relay)
	}
	p.markActive(channelIndex)
	if p.heldCount > p.rules.PoolSize {
		p.removeOldestChannel()
	}
}

func (p *Peer) findChannel(id uint64) int {
	if id > p.maxID {
		return -1
	}
	index := len(p.channels) - 1
	for index >= 0 && p.channels[index].id != id {
		index--
	}
	return index
}

func (p *Peer) markActive(channelIndex int) {
	p.channels[channelIndex].expiresAt = p.getExpiryTime()
	if lastIndex := len(p.channels) - 1; channelIndex < lastIndex {
		active := p.channels[channelIndex]
		copy(p.channels[channelIndex:], p.channels[channelIndex+1:])
		p.channels[lastIndex] = active
	}
}

func (p *Peer) removeOldestChannel() {
	p.heldCount -= len(p.channels[0].keys)
	p.spare, p.channels[0] = p.channels[0].channel, channelEntry{}
	p.channels = p.channels[1:]
}

// advanceTime sets the peer's clock and removes the channels that have expired.
func (p *Peer) advanceTime(now time.Duration) {
	p.now = max(p.now, now)
	for p.nextExpiryAt <= p.now && len(p.channels) > 0 {
		oldest := &p.channels[0]
		if p.nextExpiryAt = oldest.expiresAt; p.nextExpiryAt > p.now {
			return
		}
		if oldest.releasedCount > 0 && !p.isSilent {
			p.ignored = append(p.ignored, ignoredChannel{oldest.id, p.nextExpiryAt + p.rules.IgnoreDuration})
			p.maxIgnoredID = max(p.maxIgnoredID, oldest.id)
			p.removeExpiredIgnored()
		}
		p.removeOldestChannel()
	}
}

func (p *Peer) removeExpiredIgnored() {
	for len(p.ignored) > 0 && p.ignored[0].until <= p.now {
		p.ignored = p.ignored[1:]
	}
}

// getIgnoreEnd returns when the peer stops ignoring a channel. That has passed if it does not ignore it.
func (p *Peer) getIgnoreEnd(id uint64) time.Duration {
	for index := len(p.ignored) - 1; id <= p.maxIgnoredID && index >= 0; index-- {
		if p.ignored[index].id == id {
			return p.ignored[index].until
		}
	}
	return 0
}
