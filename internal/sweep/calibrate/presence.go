package calibrate

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// A running sweep stages a presence message, which all clusters know, at the peers with the lowest
// ids. A new sweep queries for it, and so notices another cluster before it sends a marked message.
// So does a sweep that has stored none for a whole period, because another cluster can have started.

const (
	presencePeerCount = 32
	// requiredVacancyCount consecutive answers without that message end the wait.
	requiredVacancyCount = 2
	// maxPresenceWait ends the wait for those answers.
	maxPresenceWait = 30 * time.Second
	// A cluster sends marked messages for coveredPeriodCount periods from the start of its latest
	// stored one. For occupiedPeriodCount periods, their drops count toward a ban.
	coveredPeriodCount  = 2
	occupiedPeriodCount = coveredPeriodCount + int64(floodCooldown/measurement.PresencePeriod)
)

type presenceTest struct {
	// entries is sorted by id. The test uses the block of presencePeerCount from blockStart, to which storedPeriods is parallel.
	entries       []*entry
	blockStart    int
	storedPeriods [presencePeerCount]int64
	vacancyCount  int
	// hasPassed is true once the sweep may send marked messages.
	hasPassed bool
	// firstQueryAt is 0 before the first query.
	firstQueryAt time.Duration
	// testedPeriod is the latest period in which the test ran.
	testedPeriod int64
	// reconnectDeadline ends the wait for entries if all have become unavailable. It is 0 until one is available.
	reconnectDeadline time.Duration
	// occupiedSince, unless 0, is when the test found another cluster's message. It cannot pass before occupiedUntil.
	occupiedSince, occupiedUntil time.Duration
}

// selectPresenceEntries returns the first block of the first roster that has an available entry. With fixed
// blocks, clusters agree although they reach different peers. A later block waits for the dials of the earlier ones.
func (c *Calibrator) selectPresenceEntries() []*entry {
	test := &c.presence
	if len(test.entries) == 0 {
		test.entries = slices.SortedStableFunc(slices.Values(c.entries), func(a, b *entry) int { return cmp.Compare(c.getID(a.Peer), c.getID(b.Peer)) })
	}
	index := slices.IndexFunc(test.entries, func(e *entry) bool { return c.host.IsAvailable(e.Peer) })
	start, hasWaited := index-index%presencePeerCount, c.now > test.reconnectDeadline && !c.host.IsConnecting()
	if index >= 0 && (start < test.blockStart || start > test.blockStart && hasWaited) {
		test.blockStart = start
		clear(test.storedPeriods[:])
	}
	return test.entries[test.blockStart:min(test.blockStart+presencePeerCount, len(test.entries))]
}

// RepeatPresenceTest makes the sweep look for another cluster again before its next beacon.
func (c *Calibrator) RepeatPresenceTest() {
	c.presence.hasPassed, c.presence.vacancyCount, c.presence.firstQueryAt = false, 0, 0
}

// ListPresencePeers returns the peers that get the presence messages.
func (c *Calibrator) ListPresencePeers() (peers []measurement.PeerIndex) {
	for _, e := range c.selectPresenceEntries() {
		peers = append(peers, e.Peer)
	}
	return peers
}

// RecordPresence takes the period of a presence message that a prober of this sweep has sent under a standing grant.
func (c *Calibrator) RecordPresence(period int64) {
	c.state.PresencePeriod = max(c.state.PresencePeriod, period)
}

// ExpirePresence repeats the presence test unless it, or a presence message of this cluster, is recent at now.
func (c *Calibrator) ExpirePresence(now time.Time) {
	if measurement.GetPresencePeriod(now) >= max(c.state.PresencePeriod, c.presence.testedPeriod)+coveredPeriodCount {
		c.RepeatPresenceTest()
	}
}

// CanSendMessages reports whether the presence test allows marked messages.
func (c *Calibrator) CanSendMessages() bool { return c.presence.hasPassed }

// IsNetworkOccupied reports whether the sweep waits for another cluster, which can be that of a restored backup.
func (c *Calibrator) IsNetworkOccupied() bool { return c.now < c.presence.occupiedUntil }

func (c *Calibrator) stepPresence() {
	c.state.IsRestored = c.state.IsRestored && c.IsNetworkOccupied()
	test, period, availableCount := &c.presence, measurement.GetPresencePeriod(c.getTime()), 0
	for index, e := range c.selectPresenceEntries() {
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
		case test.storedPeriods[index] != period && canStore && c.sendExchange(e, []gossip.Message{measurement.NewPresenceMessage(period)}, nil, func(Answer) {}):
			test.storedPeriods[index], c.state.PresencePeriod = period, period
		}
	}
	if availableCount > 0 || c.host.IsConnecting() && test.reconnectDeadline > 0 {
		test.reconnectDeadline = c.now + timing.ReconnectTimeout
	}
	if c.IsNetworkOccupied() || availableCount == 0 && !test.hasPassed {
		c.RepeatPresenceTest()
	}
	if !test.hasPassed {
		test.testedPeriod = period
	}
	if !c.IsNetworkOccupied() && (test.vacancyCount >= requiredVacancyCount || c.now > test.reconnectDeadline && !c.host.IsConnecting() ||
		test.firstQueryAt > 0 && c.now-test.firstQueryAt > maxPresenceWait) {
		test.hasPassed, test.occupiedSince = true, 0
	}
}

// queryPresence asks for a message that no cluster stores, and then for the periods from the next
// one backward, except those that this cluster has stored.
func (c *Calibrator) queryPresence(e *entry, period int64) {
	query := []gossip.Message{{Sequence: firstSequence + 1, Rank: baseRank}}
	for queried := period + 1; queried > max(period-occupiedPeriodCount, c.state.PresencePeriod); queried-- {
		query = append(query, measurement.NewPresenceMessage(queried))
	}
	c.presence.firstQueryAt = cmp.Or(c.presence.firstQueryAt, c.now)
	c.sendExchange(e, nil, query, func(answer Answer) {
		if latest := period + 1 - int64(bits.TrailingZeros64(answer.Held>>1)); answer.Held != 0 && !answer.isHeld(0) && latest > c.state.PresencePeriod {
			c.recordForeignPresence(latest)
		} else if answer.IsAnswered && c.presence.firstQueryAt > 0 { // otherwise the test has started again
			c.presence.vacancyCount++
		}
	})
}

func (c *Calibrator) recordForeignPresence(period int64) {
	test, storedAt := &c.presence, time.Unix(0, period*int64(measurement.PresencePeriod)).Sub(c.config.Sweep.StartedAt)
	test.occupiedSince = cmp.Or(test.occupiedSince, c.now)
	test.occupiedUntil = max(test.occupiedUntil, storedAt+time.Duration(occupiedPeriodCount)*measurement.PresencePeriod)
	if c.RepeatPresenceTest(); storedAt-test.occupiedSince > maxBackoffTime {
		c.refuseSweep(RefusalForeignTraffic, "peers have held the presence messages of another cluster for %s", maxBackoffTime)
	}
}
