package calibrate

import (
	"time"

	"gossipmap/gossip"
	"gossipmap/protocol"
)

// sentinelTestInterval is the time between the queries for a peer's staged sentinel.
const sentinelTestInterval = 5 * time.Second

// stagedSentinel is the version of protocol.SentinelRank that a peer holds in a sweep with receipts.
type stagedSentinel struct {
	// version is zero if the peer needs a new one. No version is sent twice, so one that
	// two answers show was held all the time between them.
	version    gossip.Message
	nextTestAt time.Duration
}

// stepSentinel stores a sentinel or queries for it. Each query also names it to the peer's current owner.
func (c *Calibrator) stepSentinel(e *entry) {
	sentinel := &e.sentinel
	if !c.config.Sweep.Settings.Receipts || c.now < sentinel.nextTestAt || !c.canSend(e) {
		return
	}
	var messages []gossip.Message
	version := sentinel.version
	if version == (gossip.Message{}) {
		period := int(c.now / sentinelTestInterval)
		version = c.newMessage(ChannelCount-1-period%storageChannelCount, storageKey+1+period, 0)
		version.Rank = protocol.SentinelRank
		messages = []gossip.Message{version}
	}
	isSent := c.sendExchange(e, messages, []gossip.Message{version}, func(answer Answer) {
		if answer.IsAnswered && !answer.isHeld(0) {
			sentinel.version = gossip.Message{}
		}
	})
	if isSent {
		sentinel.version, sentinel.nextTestAt = version, c.now+sentinelTestInterval
	}
}
