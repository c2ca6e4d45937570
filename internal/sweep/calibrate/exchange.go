package calibrate

import (
	"encoding/binary"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// ChannelCount is the number of consecutive channels that a Calibrator may use.
const ChannelCount = 1 << 12

// The offsets of the test channels from Config.FirstChannel.
const (
	expiryChannel = iota
	floodChannel
	bumpChannel
	firstIdentityChannel
)

const (
	// firstSequence leaves a gap that is never filled, so no peer relays a test message.
	firstSequence = 1 << 16
	// baseRank is a multiple of 100, which makes every threshold exact.
	baseRank = 1_000_000
	// exchangeTimeout is the time after which the fate of an exchange counts as unknown.
	exchangeTimeout = 8 * time.Second
	// exchangeSpacing uses at most half of a connection's query limit.
	exchangeSpacing = 2 * gossip.FloodWindow / gossip.QueryFrameLimit
)

// Host is the Calibrator's access to the peers. Its methods may call only GetBudget.
type Host interface {
	// IsAvailable reports whether a prober has a working connection to peer.
	IsAvailable(peer measurement.PeerIndex) bool
	// CountConnections returns the number of working connections to peer.
	CountConnections(peer measurement.PeerIndex) int
	// IsConnecting reports whether many peers are expected to become available soon.
	IsConnecting() bool
	// MayHaveOccupiedSlots reports whether the connections of failed probers can keep others from a peer.
	MayHaveOccupiedSlots() bool
	// HasSentBeacon reports whether other clusters have had the chance to notice this sweep.
	HasSentBeacon() bool
	// CountUsedCredits returns the number of messages to peer that can share a flood window with a new one.
	CountUsedCredits(peer measurement.PeerIndex) int
	// SendExchange sends one frame of messages, if any, and then Has for query, or Ping. It
	// returns false if no prober can send within GetBudget. Neither slice is modified afterwards,
	// and calls that share the memory of query have equal arguments but peer and token.
	SendExchange(peer measurement.PeerIndex, messages, query []gossip.Message, token Token) bool
	// SaveState saves state before any exchange of this step is sent.
	SaveState(state State)
}

// Token identifies an exchange.
type Token uint64

// Answer is the end of an exchange.
type Answer struct {
	Peer  measurement.PeerIndex
	Token Token
	// IsAnswered is false if the exchange was not sent or its fate is unknown. The
	// fields below are then zero.
	IsAnswered bool
	// Held has one bit for each version of the query.
	Held uint64
	// Prober measured RoundTrip on its own clock.
	Prober    string
	RoundTrip time.Duration
	// EarliestAt and LatestAt bound the time at which Prober received the answer.
	EarliestAt, LatestAt time.Time
}

func (a Answer) isHeld(index int) bool { return a.Held>>index&1 != 0 }

type exchange struct {
	token        Token
	deadline     time.Duration
	handleAnswer func(Answer)
}

// HandleAnswer ends an exchange. It ignores one that has ended already.
func (c *Calibrator) HandleAnswer(answer Answer) {
	if e := c.entries[answer.Peer]; e.exchange != nil && e.exchange.token == answer.Token {
		handleAnswer := e.exchange.handleAnswer
		e.exchange = nil
		handleAnswer(answer)
	}
}

func (c *Calibrator) canSend(e *entry) bool {
	return e.exchange == nil && c.now >= e.nextExchangeAt
}

// sendExchange requires canSend. If it returns true, handleAnswer will be called exactly once.
func (c *Calibrator) sendExchange(e *entry, messages, query []gossip.Message, handleAnswer func(Answer)) bool {
	if len(messages) > 0 && (!c.CanSendMessages() || e.identity.mayBeAlias) { // a refused attempt would delay the queries
		return false
	}
	c.lastToken++
	e.nextExchangeAt = c.now + exchangeSpacing
	if !c.host.SendExchange(e.Peer, messages, query, c.lastToken) {
		return false
	}
	e.exchange = &exchange{token: c.lastToken, deadline: c.now + exchangeTimeout, handleAnswer: handleAnswer}
	return true
}

// newMessage returns one of the equal-rank versions of a key.
func (c *Calibrator) newMessage(channelOffset, keyIndex, versionIndex int) gossip.Message {
	tag, _ := gossip.NewTag(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(versionIndex))) // within MaxTagLength
	return gossip.Message{Channel: c.config.FirstChannel + uint64(channelOffset), Sequence: firstSequence + uint32(keyIndex), Rank: baseRank, Tag: tag}
}
