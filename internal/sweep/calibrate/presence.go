package calibrate

import (
	"cmp"
	"slices"
	"time"

	"gossipmap/gossip"
)

// A running sweep stages a presence message, which all clusters know, at the peers with the lowest
// ids. A new sweep queries for it, and so notices another cluster before it sends a marked message.

const (
	presencePeerCount = 32
	// Each presencePeriod of cluster time has its own message.
	presencePeriod = 5 * time.Second
	// requiredVacancyCount consecutive answers without that message end the wait.
	requiredVacancyCount = 2
	// Within maxPresenceWait, a cluster that is probing causes echoes, and so a Backoff.
	maxPresenceWait = 30 * time.Second
)

type presenceTest struct {
	// storedPeriods is parallel to entries.
	entries       []*entry
	storedPeriods [presencePeerCount]int64
	vacancyCount  int
	// hasPassed is true once the sweep may send marked messages.
	hasPassed bool
	// firstQueryAt is 0 before the first query.
	firstQueryAt time.Duration
}

// newPresenceMessage returns a message that stays staged, on a channel of the unused cluster id 0.
func newPresenceMessage(period int64) gossip.Message {
	return gossip.Message{Channel: uint64(uint32(period)), Sequence: firstSequence, Rank: baseRank}
}

// selectPresenceEntries runs once, with the first roster.
func (c *Calibrator) selectPresenceEntries() {
	entries := slices.SortedStableFunc(slices.Values(c.entries), func(a, b *entry) int { return cmp.Compare(c.getID(a.Peer), c.getID(b.Peer)) })
	c.presence.entries = slices.Clone(entries[:min(len(entries), presencePeerCount)])
}

// RepeatPresenceTest makes the sweep look for another cluster again before its next beacon.
func (c *Calibrator) RepeatPresenceTest() {
	c.presence.hasPassed, c.presence.vacancyCount, c.presence.firstQueryAt = false, 0, 0
}

func (c *Calibrator) stepPresence() {
	if c.config.Sweep.Settings.Receipts { // such a protocol has no channel that clusters share
		c.presence.hasPassed = true
	} else if len(c.presence.entries) == 0 {
		c.selectPresenceEntries()
	}
	test, period, availableCount := &c.presence, c.getTime().UnixNano()/int64(presencePeriod), 0
	for index, e := range test.entries {
		if !c.host.IsAvailable(e.Peer) {
			continue
		}
		// Before its flood test, a peer has room only for a claim, a beacon and one such message.
		canStore := e.stage == stageTested || e.stage == stageFlood && test.storedPeriods[index] < period-1 &&
			c.host.CountUsedCredits(e.Peer) < c.config.MinBudget && !c.hasUnattributedMessages() && !c.host.IsConnecting()
		switch availableCount++; {
		case !c.canSend(e):
		case !test.hasPassed:
			c.queryPresence(e, period)
		case test.storedPeriods[index] != period && canStore && c.sendExchange(e, []gossip.Message{newPresenceMessage(period)}, nil, func(Answer) {}):
			test.storedPeriods[index], c.state.PresencePeriod = period, period
		}
	}
	test.hasPassed = test.hasPassed || test.vacancyCount >= requiredVacancyCount || test.firstQueryAt > 0 && c.now-test.firstQueryAt > maxPresenceWait ||
		availableCount == 0 && !c.host.IsConnecting()
}

// queryPresence asks for the periods around the given one, except those that this cluster has stored.
func (c *Calibrator) queryPresence(e *entry, period int64) {
	var query []gossip.Message
	for queried := max(period-1, c.state.PresencePeriod+1); queried <= period+1; queried++ {
		query = append(query, newPresenceMessage(queried))
	}
	c.presence.firstQueryAt = cmp.Or(c.presence.firstQueryAt, c.now)
	c.sendExchange(e, nil, query, func(answer Answer) {
		if answer.Held != 0 {
			c.presence.vacancyCount = -presencePeerCount // the other cluster may not reach all of those peers
		} else if answer.IsAnswered {
			c.presence.vacancyCount++
		}
	})
}
