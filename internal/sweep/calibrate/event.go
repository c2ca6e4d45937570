package calibrate

import (
	"time"

	"gossipmap/internal/measurement"
)

const (
	// eventInterval is the shortest time between two events that change no limit.
	eventInterval = 500 * time.Millisecond
	// Batches begin when all available peers are tested, except joiners up to 1 peer in
	// stragglerInverse, or after progressTimeout without a result.
	stragglerInverse = 200
	// progressTimeout outlasts a flood cooldown, and the credits of a frame whose fate is unknown.
	progressTimeout = floodCooldown + 15*time.Second
)

type eventBuffer struct {
	// latest is the previous event, without its peers.
	latest measurement.Calibration
	peers  []measurement.PeerCalibration
	// waitTime is the time since the latest result of an entry that is no joiner. It omits
	// blockedTime, in which the claims of other entries kept the flood tests waiting.
	waitTime, blockedTime time.Duration
	readyAt               time.Duration
}

func (c *Calibrator) addWaitTime(duration time.Duration) {
	switch {
	case !c.CanSendMessages():
	case c.hasUnattributedMessages() && c.events.blockedTime < progressTimeout:
		c.events.blockedTime += duration
	default:
		c.events.waitTime += duration
	}
}

func (c *Calibrator) reportEntry(e *entry) {
	if c.events.peers = append(c.events.peers, e.PeerCalibration); !e.isJoiner {
		c.events.waitTime = 0
	}
}

func (c *Calibrator) takeEvent() *measurement.Calibration {
	latest := c.events.latest
	event := measurement.Calibration{
		At: c.getTime(), Budget: c.GetBudget(), Ready: latest.Ready || c.checkReadiness(),
		ShortestExpiry: c.expiry.shortest, LongestExpiry: c.expiry.longest,
	}
	isUrgent := event.Budget != latest.Budget || event.Ready != latest.Ready ||
		(event.ShortestExpiry-latest.ShortestExpiry).Abs() > 2*sentinelPollInterval || event.LongestExpiry != latest.LongestExpiry
	if !isUrgent && event.At.Sub(latest.At) < eventInterval {
		return nil
	}
	if event.Jitter = c.jitter.updateEstimate(latest.Jitter); !isUrgent && event.Jitter == latest.Jitter &&
		event.ShortestExpiry == latest.ShortestExpiry && len(c.events.peers) == 0 {
		return nil
	}
	c.setLatestEvent(event)
	event.Peers, c.events.peers = c.events.peers, nil
	return &event
}

func (c *Calibrator) setLatestEvent(event measurement.Calibration) {
	if !c.events.latest.Ready {
		c.events.readyAt = event.At.Sub(c.config.Sweep.StartedAt)
	}
	c.events.latest = event
}

func (c *Calibrator) checkReadiness() bool {
	counts, waitTime := c.previous, c.events.waitTime
	isComplete := !counts.hasStraggler && counts.untestedCount <= counts.availableCount/stragglerInverse
	hasJitter := c.jitter.hasEstimate() || len(c.bumpCounts) == 0 // a refusal needs none
	switch {
	case counts.availableCount == 0:
		c.events.waitTime = 0
	case waitTime < progressTimeout && (!isComplete || !hasJitter || c.host.IsConnecting()):
	case len(c.bumpCounts) > 0:
		return true
	case waitTime < exchangeTimeout: // the first peers to connect may be atypical
	case c.flood.resultCount == 0 && c.countUnansweredEntries() > 0:
		c.refuseSweep(measurement.RefusalEvidence, "no peer could be tested: %d peers closed the connection or did not answer after a marked message",
			c.countUnansweredEntries())
	case c.flood.resultCount == 0:
		c.refuseSweep(RefusalStaging, "none of the %d connected peers stored a message behind a sequence gap", counts.availableCount)
	default:
		c.refuseSweep(RefusalReplacement, "none of the %d connected peers has a replacement bump of a whole percentage from 1 to %d",
			counts.availableCount, maxBumpPercent)
	}
	return false
}

// countUnansweredEntries counts the entries whose latest claim or flood frame has no result.
func (c *Calibrator) countUnansweredEntries() (count int) {
	for _, e := range c.entries {
		if e.identity.hasUnknownClaim || !e.openFloodFrameAt.IsZero() {
			count++
		}
	}
	return count
}

func (c *Calibrator) restoreEvent(event measurement.Calibration) {
	for _, saved := range event.Peers {
		e := c.entries[saved.Peer]
		if bump := saved.Rules.ReplaceBumpPercent; bump != 0 && e.stage != stageTested {
			c.bumpCounts[bump]++
		}
		if e.IdleSince != 0 && saved.Rules.ChannelExpiry == 0 { // that test has ended without a result
			c.discardExpiryTest(e)
		}
		e.PeerCalibration, e.stage, e.openFloodFrameAt, e.nextExchangeAt = saved, stageTested, time.Time{}, 0
		switch {
		case saved.AliasOf != nil:
			e.stage = stageAlias
		case saved.IdleSince != 0:
			c.trackExpiryTest(e, saved.IdleSince+sentinelPollInterval/2) // the round trip is not saved
			e.expiry.heldAge = max(0, c.state.SurvivedAge-(e.expiry.storedAt-c.expiry.cohortStart).Abs())
		case saved.Rules.ChannelExpiry != 0:
			e.expiry.heldAge = 0
			c.expiry.resultCount++
			c.expiry.upperBound = max(c.expiry.upperBound, saved.Rules.ChannelExpiry)
		}
	}
	event.Peers = nil
	c.setLatestEvent(event)
	c.expiry.shortest, c.expiry.longest = event.ShortestExpiry, event.LongestExpiry
}
