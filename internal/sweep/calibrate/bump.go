package calibrate

import (
	"gossipmap/gossip"
)

const (
	maxBumpPercent = 1000
	// maxLadderCount ends the search at a peer whose answers are inconsistent.
	maxLadderCount = 24
	// rungDistance is less than the distance between the ranks of two roles.
	rungDistance = 8
)

// A ladder is a sequence of versions of one key, with rising ranks. The one that the peer
// holds afterwards compares its bump with a guess.
const (
	rungBase      = iota // the bump is higher
	rungBelow            // it is lower
	rungThreshold        // it is equal
	rungAbove            // the peer needs no bump
)

// bumpSearch holds the bumps that are still possible, from low to high.
type bumpSearch struct {
	low, high, ladderCount int
	// unconfirmedGuess, unless 0, is that of a ladder whose top rung did not fit the budget.
	unconfirmedGuess int
}

// chooseBump prefers the possible bump that most peers have shown.
func (c *Calibrator) chooseBump(e *entry) int {
	isPossible := func(bump int) bool { return e.bump.low <= bump && bump <= e.bump.high }
	guess := c.config.Sweep.Settings.ReplaceBumpPercent
	if !isPossible(guess) {
		guess = min(2*e.bump.low, (e.bump.low+e.bump.high)/2)
	}
	for bump, count := range c.bumpCounts {
		if isPossible(bump) && (count > c.bumpCounts[guess] || count == c.bumpCounts[guess] && bump < guess) {
			guess = bump
		}
	}
	return guess
}

func (c *Calibrator) newLadder(e *entry, guess int) []gossip.Message {
	threshold := uint32(baseRank / 100 * (100 + guess))
	ladder := make([]gossip.Message, rungAbove+1)
	for index, rank := range []uint32{baseRank, threshold - rungDistance, threshold, threshold + rungDistance} {
		ladder[index] = c.newMessage(bumpChannel, c.state.getUnusedKey(e.bump.ladderCount), index)
		ladder[index].Rank = rank
	}
	return ladder
}

func (c *Calibrator) stepBump(e *entry) {
	if !c.canSend(e) {
		return
	}
	guess, firstRung, endRung := c.chooseBump(e), rungBase, rungAbove
	// Only a peer that has rejected no rung can lack a bump.
	needsTopRung := e.bump.low == 1 && e.bump.high == maxBumpPercent
	if e.bump.unconfirmedGuess != 0 {
		guess, firstRung, endRung = e.bump.unconfirmedGuess, rungAbove, rungAbove+1
	} else if needsTopRung {
		endRung = min(rungAbove+1, c.GetBudget())
	}
	ladder := c.newLadder(e, guess)[:endRung]
	c.sendExchange(e, ladder[firstRung:], ladder, func(answer Answer) {
		if e.bump.unconfirmedGuess = 0; needsTopRung && endRung == rungAbove && answer.Held == 1<<rungThreshold {
			e.bump.unconfirmedGuess = guess
		} else if e.bump.ladderCount++; answer.IsAnswered {
			c.recordLadder(e, guess, answer.Held)
		}
	})
}

func (c *Calibrator) recordLadder(e *entry, guess int, held uint64) {
	switch held {
	case 1 << rungBase:
		e.bump.low = guess + 1
	case 1 << rungBelow:
		e.bump.high = guess - 1
	case 1 << rungThreshold:
		e.Rules.ReplaceBumpPercent = guess
		c.bumpCounts[guess]++
	case 1 << rungAbove:
		c.refuseSweep(RefusalReplacement, "peer %q replaces a version without a minimum rank increase, so it cannot block a marker", c.getID(e.Peer))
	}
	if e.Rules.ReplaceBumpPercent != 0 || e.bump.low > e.bump.high || e.bump.ladderCount >= maxLadderCount {
		e.stage = stageTested
		c.reportEntry(e)
	}
}
