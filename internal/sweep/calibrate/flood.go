package calibrate

import (
	"cmp"
	"math/bits"
	"time"

	"gossipmap/gossip"
)

const (
	// floodCooldown is the period in which a peer counts the seconds with drops toward a ban.
	floodCooldown = time.Minute
	// maxBudget keeps a flood frame within the limits of one query and of a channel's staged messages.
	maxBudget = 48
	// slowStartCount is the number of open frames allowed until half as many have a result.
	slowStartCount = 8
	// minCombinedLength is the shortest flood frame that carries the first bump test.
	minCombinedLength = 7
)

type floodTest struct {
	sentCount, openCount, resultCount int
	// frames lets peers share a frame, which a Host can then send to each prober once.
	frames map[frameLayout][]gossip.Message
}

// frameLayout determines a flood frame. guess is 0 for a plain one.
//
//	plain:     bucket  1      2  3       4       5 ...
//	combined:  rung 0  rung 1 2  rung 2  bucket  5 ... rung 3, last
type frameLayout struct{ length, generation, bucket, bucketIndex, guess, ladderCount int }

// listRungIndexes returns the index of each rung in a combined frame. A rejected rung looks like
// a dropped one, so none is the message that shows the lowest usable limit.
func listRungIndexes(frameLength int) []int { return []int{0, 1, 3, frameLength - 2} }

func (c *Calibrator) getFloodFrame(e *entry, layout frameLayout) []gossip.Message {
	if c.flood.frames[layout] == nil {
		frame := c.newFloodFrame(layout.length)
		if layout.guess != 0 {
			ladder := c.newLadder(e, layout.guess)
			for rung, index := range listRungIndexes(len(frame)) {
				frame[index] = ladder[rung]
			}
		}
		frame[layout.bucketIndex], c.flood.frames[layout] = c.identity.buckets[layout.bucket], frame
	}
	return c.flood.frames[layout]
}

// GetBudget returns the number of messages that every tested or relaying peer accepts in one window.
func (c *Calibrator) GetBudget() int {
	test := &c.state.Truncation
	return min(c.state.MaxBudget, cmp.Or(c.state.LowestLimit, maxBudget), cmp.Or(test.RelayLimit, maxBudget), cmp.Or(test.AssumedLimit, maxBudget))
}

func (c *Calibrator) stepFlood(e *entry) {
	switch {
	case !c.canSend(e):
	case e.identity.claimed != c.state.Generation:
		e.stage = stageIdentity
	case !e.openFloodFrameAt.IsZero():
	case c.GetBudget() < c.config.MinBudget:
		c.refuseSweep(RefusalFloodLimit, "a peer accepted only %d messages in one second, and a sweep needs %d", c.GetBudget(), c.config.MinBudget)
	case c.hasUnattributedMessages(), !c.host.HasSentBeacon(), c.getTime().Before(c.state.CooldownUntil):
	case c.flood.resultCount < slowStartCount/2 && c.flood.openCount >= slowStartCount:
	case c.host.CountUsedCredits(e.Peer) == 0:
		c.sendFloodFrame(e)
	}
}

// newFloodFrame returns messages of distinct keys.
func (c *Calibrator) newFloodFrame(length int) []gossip.Message {
	frame := make([]gossip.Message, length)
	for index := range frame {
		frame[index] = c.newMessage(floodChannel, index, 0)
	}
	return frame
}

// ListCommonVersions returns versions of which every flood frame and staging test has one. No peer may relay them.
func (c *Calibrator) ListCommonVersions() []gossip.Message {
	return []gossip.Message{c.newMessage(floodChannel, 2, 0), c.newStagingTestMessage()}
}

// sendFloodFrame sends the whole budget into an empty window. A peer accepts a prefix of
// the frame, so the last message held is a lower bound of its limit.
func (c *Calibrator) sendFloodFrame(e *entry) {
	layout := frameLayout{length: c.GetBudget(), generation: c.state.Generation, bucket: int(e.Peer % bucketCount), ladderCount: e.bump.ladderCount}
	if layout.length >= minCombinedLength && c.flood.resultCount >= slowStartCount/2 {
		layout.guess, layout.bucketIndex = c.chooseBump(e), rungAbove+1
	}
	frame := c.getFloodFrame(e, layout)
	if !c.sendExchange(e, frame, frame, func(answer Answer) {
		e.bump.ladderCount++
		if c.flood.openCount--; !answer.IsAnswered {
			return
		}
		if c.recordFloodResult(e, answer.Held, len(frame)); answer.Held == 0 {
			return
		}
		if answer.isHeld(layout.bucketIndex) {
			e.identity.stored = layout.generation
		}
		if layout.guess != 0 && answer.isHeld(len(frame)-1) {
			var heldRungs uint64
			for rung, index := range listRungIndexes(len(frame)) {
				heldRungs |= answer.Held >> index & 1 << rung
			}
			c.recordLadder(e, layout.guess, heldRungs)
		}
	}) {
		return
	}
	c.flood.sentCount++
	c.flood.openCount++
	e.isStagingTested = c.hasWitness(e)
	e.openFloodFrameAt, e.frameAbsentAt, e.floodGeneration, c.state.FloodSentAt = c.getTime(), c.now, c.state.Generation, c.getTime()
}

func (c *Calibrator) recordFloodResult(e *entry, held uint64, frameLength int) {
	acceptedCount := min(bits.Len64(held), frameLength)
	e.openFloodFrameAt = time.Time{}
	if acceptedCount == 0 { // it accepted its claim, so no flood limit explains this
		e.identity.failureCount++
		e.nextExchangeAt = c.now + floodCooldown
		return
	}
	if c.flood.resultCount++; e.stage == stageFlood { // an entry that is not identified yet gets a frame within its limit later
		e.stage, e.Rules.FloodLimit = stageBump, acceptedCount
	}
	if acceptedCount < frameLength {
		c.state.LowestLimit, c.state.DropAt = min(acceptedCount, c.GetBudget()), c.getTime()
	}
	if acceptedCount < c.config.MinBudget {
		c.refuseSweep(RefusalFloodLimit, "peer %q stored only the first %d of %d messages in one second, and a sweep needs %d",
			c.getID(e.Peer), acceptedCount, frameLength, c.config.MinBudget)
	}
}
