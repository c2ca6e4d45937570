package calibrate

import (
	"slices"
	"time"
)

// A round pings some peers twice each, and the differences of the round trips give one
// estimate. The sweep's own load delays the pings of most rounds, without moving a flood
// window on any link, so only the quietest recent rounds count.

const (
	pingedPeerCount  = 64
	roundSampleCount = 48
	// roundInterval applies once batches run. Before that, rounds follow each other directly.
	roundInterval = time.Second
	maxRoundCount = 40
	// medianPerMean is the median absolute difference of two round trips, if each
	// direction adds an exponential delay of mean 1.
	medianPerMean = 1.146
	// Sampling alone keeps nearly all estimates within quietFactor times the lowest.
	quietFactor = 2
	// Earlier rounds are discarded once riseRoundCount consecutive estimates exceed both riseFactor times the jitter and minRisenJitter.
	riseRoundCount = 3
	riseFactor     = 8
	minRisenJitter = 50 * time.Millisecond
)

type jitterTest struct {
	targets     [pingedPeerCount]pingTarget
	nextRoundAt time.Duration
	samples     []time.Duration
	estimates   []time.Duration
}

// pingTarget pings one entry of its share of the roster.
type pingTarget struct {
	offset int
	// pingCount and previous belong to the current round.
	pingCount int
	previous  Answer
}

func (c *Calibrator) stepJitter() {
	isNewRound := c.now >= c.jitter.nextRoundAt
	if isNewRound && c.events.latest.Ready {
		c.jitter.nextRoundAt = c.now + roundInterval
	}
	for index := range c.jitter.targets {
		target := &c.jitter.targets[index]
		if isNewRound && target.pingCount == 2 {
			target.pingCount = 0
		}
		share := c.entries[index*len(c.entries)/pingedPeerCount : (index+1)*len(c.entries)/pingedPeerCount]
		if len(share) > 0 && target.pingCount < 2 {
			c.pingEntry(target, share[target.offset%len(share)])
		}
	}
}

func (c *Calibrator) pingEntry(target *pingTarget, e *entry) {
	switch isSecond := target.pingCount == 1; {
	case !c.IsIdentified(e.Peer) || !c.host.IsAvailable(e.Peer):
		target.offset++
	case e.stage != stageTested && c.jitter.hasEstimate(): // a ping would delay its next test
	case c.canSend(e) && c.sendExchange(e, nil, nil, func(answer Answer) {
		if isSecond {
			c.jitter.recordPings(target.previous, answer)
		}
		target.previous = answer
	}):
		target.pingCount++
	}
}

func (j *jitterTest) recordPings(first, second Answer) {
	if !first.IsAnswered || !second.IsAnswered || first.Peer != second.Peer || first.Prober != second.Prober {
		return
	}
	if j.samples = append(j.samples, (second.RoundTrip - first.RoundTrip).Abs()); len(j.samples) == roundSampleCount {
		slices.Sort(j.samples)
		j.estimates = append(j.estimates, time.Duration(float64(j.samples[roundSampleCount/2])/medianPerMean))
		j.samples, j.estimates = j.samples[:0], j.estimates[max(0, len(j.estimates)-maxRoundCount):]
	}
}

func (j *jitterTest) hasEstimate() bool { return len(j.estimates) > 0 }

// updateEstimate returns current unless the rounds differ from it by more than their noise.
func (j *jitterTest) updateEstimate(current time.Duration) time.Duration {
	if !j.hasEstimate() {
		return current
	}
	if recent := j.estimates[max(0, len(j.estimates)-riseRoundCount):]; slices.Min(recent) > max(riseFactor*current, minRisenJitter) {
		j.estimates = recent
	}
	var sum, count time.Duration
	for _, estimate := range j.estimates {
		if estimate <= quietFactor*slices.Min(j.estimates) {
			sum, count = sum+estimate, count+1
		}
	}
	estimate := sum / count
	if (estimate - current).Abs() <= max(current/10, time.Millisecond/10) {
		return current
	}
	return estimate
}
