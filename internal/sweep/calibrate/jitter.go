package calibrate

import (
	"slices"
	"time"
)

const (
	pingedPeerCount = 64
	// pingInterval applies once batches run. Before that, pings follow each other directly.
	pingInterval = time.Second
	// The estimate needs minJitterSampleCount samples, and uses the latest maxJitterSampleCount.
	minJitterSampleCount = 32
	maxJitterSampleCount = 256
	// medianPerMean is the median absolute difference of two round trips, if each
	// direction adds an exponential delay of mean 1. Unlike a mean, it ignores rare lag.
	medianPerMean = 1.146
)

type jitterTest struct {
	targets [pingedPeerCount]pingTarget
	samples []time.Duration
}

// pingTarget pings one entry of its share of the roster.
type pingTarget struct {
	offset     int
	nextPingAt time.Duration
	previous   Answer
}

func (c *Calibrator) stepJitter() {
	for index := range c.jitter.targets {
		target := &c.jitter.targets[index]
		share := c.entries[index*len(c.entries)/pingedPeerCount : (index+1)*len(c.entries)/pingedPeerCount]
		if len(share) == 0 || c.now < target.nextPingAt {
			continue
		}
		switch e := share[target.offset%len(share)]; {
		case e.stage == stageIdentity || e.stage == stageAlias || !c.host.IsAvailable(e.Peer):
			target.offset++
		case e.stage != stageTested && c.jitter.hasEstimate(): // a ping would delay its next test
		case c.canSend(e):
			if c.events.latest.Ready {
				target.nextPingAt = c.now + pingInterval + time.Duration(index)*time.Millisecond // the offset spreads the phases
			}
			c.sendExchange(e, nil, nil, func(answer Answer) { c.jitter.recordPing(target, answer) })
		}
	}
}

func (j *jitterTest) recordPing(target *pingTarget, answer Answer) {
	if previous := target.previous; answer.IsAnswered && previous.IsAnswered && answer.Peer == previous.Peer && answer.Prober == previous.Prober {
		j.samples = append(j.samples, (answer.RoundTrip - previous.RoundTrip).Abs())
		j.samples = j.samples[max(0, len(j.samples)-maxJitterSampleCount):]
	}
	target.previous = answer
}

func (j *jitterTest) hasEstimate() bool { return len(j.samples) >= minJitterSampleCount }

// updateEstimate returns current unless the samples differ from it by more than their noise.
func (j *jitterTest) updateEstimate(current time.Duration) time.Duration {
	if !j.hasEstimate() {
		return current
	}
	estimate := time.Duration(float64(slices.Sorted(slices.Values(j.samples))[len(j.samples)/2]) / medianPerMean)
	if (estimate - current).Abs() <= max(current/4, time.Millisecond) {
		return current
	}
	return estimate
}
