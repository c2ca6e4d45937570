package peer

import (
	"time"

	"gossipmap/gossip"
)

// In each sweep, a peer whose flood limit is lower than the mapper was told has this many
// exempt seconds on its prober connections and, if it is hidden, on its links.
const (
	proberExemptSecondCount = 1
	linkExemptSecondCount   = 2
)

// Receiver is the state that all links to one peer share. The zero value belongs to a reachable peer.
type Receiver struct {
	IsHidden bool
	exemptions
}

// exemptions holds the exempt seconds that a group of connections has used in one sweep.
type exemptions struct {
	sweepNumber int
	seconds     []exemptSecond
}

// exemptSecond spans less than gossip.FloodWindow, from the first excess in it to the last.
type exemptSecond struct{ first, last time.Duration }

// exemptExcess reports whether an excess over limit at the given time fits into maxCount exempt
// seconds. Times need not increase.
func (m *Meter) exemptExcess(used *exemptions, maxCount, limit int, at time.Duration) bool {
	if limit >= m.MapperLimit {
		return false
	}
	if used.sweepNumber != m.SweepNumber {
		*used = exemptions{sweepNumber: m.SweepNumber}
	}
	for index, second := range used.seconds {
		if extended := (exemptSecond{min(second.first, at), max(second.last, at)}); extended.last-extended.first < gossip.FloodWindow {
			used.seconds[index] = extended
			return true
		}
	}
	if len(used.seconds) == maxCount {
		return false
	}
	used.seconds = append(used.seconds, exemptSecond{at, at})
	m.Counters.ExemptSecondCount++
	return true
}
