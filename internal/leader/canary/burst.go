package canary

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/timing"
)

const (
	allCanaries measurement.CanaryMask = 1<<measurement.CanaryCount - 1
	// The versions of each round replace those of the one before at any bump, and none replaces the blocker of a fill.
	maxRoundCount = 20 / measurement.RenewalRankShift
	// maxOmittedCount canaries are not worth a seed or a burst of their own.
	maxOmittedCount = measurement.MaxCanaryBurst - minCanaryCount
	// maxBurstDelay is how long a burst waits for room for half of its canaries.
	maxBurstDelay = 2 * time.Second
)

// round gives each source of its canaries one version.
type round struct {
	// remaining holds the canaries without a burst. rank is 0 before the first.
	remaining    measurement.CanaryMask
	rank         uint32
	isRepetition bool
}

// burst takes the turn of a release. A hidden peer that keeps channels relays one message for each of its canaries.
type burst struct {
	canaries measurement.CanaryMask
	release  *budget.Release
	// round is nil if an earlier leader started the burst.
	round *round
	// mostlyWrittenAt is the latest answer among the first nine tenths of the sources.
	mostlyWrittenAt time.Time
	// waiting holds the sources without an open or answered write.
	waiting []measurement.PeerIndex
	// openCount counts the writes that have neither ended nor stalled.
	openCount int
	// Of sourceCount sources, answerCount have answered, and lackingCount of those lacked the seed of their first canary.
	sourceCount, answerCount, lackingCount int
}

// getLifetime is the time from a seed until a canary is due. It needs no reserve for slow
// links: a source's version takes the same link to a neighbor as its seed did.
func (t *Test) getLifetime() time.Duration {
	return t.Pool.GetLifetime() - t.Pool.HitReserve - t.Pool.EchoUncertainty
}

// IsBurstDue reports whether a burst takes the turn of a release at the given time. The first
// takes the turn before it too, so that hardly any late hit needs room beside it.
func (t *Test) IsBurstDue(at time.Time) bool {
	if t.record.Injected == 0 {
		at = at.Add(t.Guard.Spacing)
	}
	if !t.instant.IsZero() && !t.Pool.HasBeenUsed() && t.record.Injected == 0 { // the batch would wait for its channel, and delay the burst
		at = at.Add(usualBurstDelay / 2)
	}
	return t.getDueCanaries(at) != 0
}

// getDueCanaries returns the remaining canaries of the round that have expired at all ordinary peers but their members.
func (t *Test) getDueCanaries(at time.Time) (due measurement.CanaryMask) {
	if t.round == nil || t.Pool.Expiry.Longest == 0 {
		return 0
	}
	for index, c := range t.record.Channels {
		if t.Pool.ReadClock(at) > c.RelayedUntil+t.getLifetime() {
			due |= 1 << index
		}
	}
	return due & t.round.remaining
}

// buildLoad returns the late leaks of canaries. An unknown link can be slow.
func (t *Test) buildLoad(canaries measurement.CanaryMask) *budget.Load {
	load := &budget.Load{LayerCount: canaries.Count(), Replacements: make([]uint8, len(t.Pool.Placement.Roster.Peers))}
	load.UnlistedReplacements = (canaries.Count() + measurement.MaxCanaryBurst - 1) / measurement.MaxCanaryBurst
	for peer, mask := range t.roles.Sinks {
		load.Replacements[peer] = uint8((mask & canaries).Count())
	}
	return load
}

// mergeLoads moves earlier into load. A link delivers the leaks of one burst in a flood window, so a
// sink with at most one unknown link needs only the larger of its two reserves.
func mergeLoads(load, earlier *budget.Load) {
	for peer, count := range earlier.Replacements {
		load.Replacements[peer] = max(load.Replacements[peer], count)
	}
	*earlier = budget.Load{}
}

// startBurst injects as many due canaries at startAt as the budget allows, and returns their number. No batch may be queued.
func (t *Test) startBurst(startAt, now time.Time) int {
	earliest, isKnown := t.Guard.GetBurstTime()
	due := t.getDueCanaries(now)
	if due == 0 || !isKnown || startAt.Before(earliest) || !t.Pool.Placement.IsStable(now) {
		return 0
	}
	due = limitCanaries(due, min(measurement.MaxCanaryBurst, t.Guard.Limit))
	canaries := t.selectCanaries(due, startAt)
	// A small burst costs as much time as a full one, so it first waits for late hits to end.
	switch delay := startAt.Sub(earliest); {
	case canaries == 0, 2*canaries.Count() <= due.Count() && delay < maxBurstDelay, canaries != due && t.record.Injected == 0 && delay < t.Guard.Spacing:
		return 0
	case !t.round.isRepetition && canaries.Count() >= minCanaryCount: // the rest is not worth a burst
		if (t.round.remaining &^ due).Count() <= maxOmittedCount {
			due = t.round.remaining
		}
		t.round.remaining, t.record.Injected = t.round.remaining&^due, t.record.Injected|due
	}
	if t.round.remaining &^= canaries; t.round.rank == 0 {
		t.round.rank = 1 << (t.record.RoundCount * measurement.RenewalRankShift)
		t.record.RoundCount, t.hasInjected = t.record.RoundCount+1, true
	}
	b := t.addBurst(canaries, startAt)
	b.release.LastEchoAt, t.record.IsInjecting, t.record.HasUnsettledBurst = startAt.Add(timing.WaveTime), true, true
	t.recordInjection(canaries, b.release.LastEchoAt)
	b.round, b.waiting = t.round, selectPeers(t.roles.Sources, canaries)
	b.sourceCount = len(b.waiting)
	t.saveRecord()
	t.advanceBurst(b, now)
	return canaries.Count()
}

// getFirstNumber returns the number in the versions of the first canary in the latest round.
func (t *Test) getFirstNumber() uint8 {
	return uint8((t.record.RoundCount - 1) * measurement.CanaryCount)
}

// selectCanaries returns the first of due that fit the flood window of every peer.
func (t *Test) selectCanaries(due measurement.CanaryMask, startAt time.Time) measurement.CanaryMask {
	backlog := t.Guard.CountBacklog(len(t.Pool.Placement.Roster.Peers), startAt)
	fitsBudget := func(canaries measurement.CanaryMask) bool {
		for peer, sinkMask := range t.roles.Sinks {
			if ((t.roles.Sources[peer]|sinkMask)&canaries).Count()+backlog[peer] > t.Guard.Limit {
				return false
			}
		}
		return canaries.Count()+backlog[len(backlog)-1] <= t.Guard.Limit
	}
	for due != 0 && !fitsBudget(due) {
		due = limitCanaries(due, due.Count()-1)
	}
	return due
}

func (t *Test) addBurst(canaries measurement.CanaryMask, startAt time.Time) *burst {
	b := &burst{
		canaries: canaries,
		release:  &budget.Release{Load: *t.buildLoad(canaries), StartAt: startAt, LastEchoAt: startAt},
	}
	for _, earlier := range t.bursts {
		if t.record.IsMapComplete {
			mergeLoads(&b.release.Load, &earlier.release.Load)
		}
	}
	t.bursts, t.Guard.Releases = append(t.bursts, b), append(t.Guard.Releases, b.release)
	return b
}

func (t *Test) stepBursts(now time.Time) {
	t.bursts = slices.DeleteFunc(t.bursts, func(b *burst) bool {
		if !b.release.HasSpread {
			t.advanceBurst(b, now)
		}
		isSettled := t.Guard.IsSettled(b.release, now) && now.Sub(b.release.LastEchoAt) > timing.AbsenceHorizon
		t.Guard.Releases = slices.DeleteFunc(t.Guard.Releases, func(release *budget.Release) bool { return isSettled && release == b.release })
		return isSettled
	})
	if t.record.HasUnsettledBurst && len(t.bursts) == 0 {
		t.record.HasUnsettledBurst = false
		t.saveRecord()
	}
	if t.round == nil || t.round.remaining != 0 {
		return
	}
	leakTime := t.Pool.HitReserve
	if t.round.isRepetition { // a leak that is late then counts as explained
		leakTime = timing.AbsenceHorizon
	}
	if !t.hasBurstWithin(leakTime, now) {
		t.round, t.report.IsRoundComplete = nil, true
		members := slices.Concat(selectPeers(t.roles.Sources, allCanaries), selectPeers(t.roles.Sinks, allCanaries))
		t.report.Unobserved = slices.DeleteFunc(members, t.Pool.Placement.IsAvailable)
	}
}

func (t *Test) hasBurstWithin(age time.Duration, now time.Time) bool {
	return slices.ContainsFunc(t.bursts, func(b *burst) bool { return !b.release.HasSpread || now.Sub(b.release.LastEchoAt) < age })
}

// advanceBurst repeats a stalled write through another prober, so that it can deliver only duplicates.
// A source gets only the versions for which stalled writes leave credits, and may then relay those of others.
func (t *Test) advanceBurst(b *burst, now time.Time) {
	group := t.Pool.Issuer.NewGroup(0, b.applyResult, now)
	group.NotBefore = b.release.StartAt
	b.waiting = slices.DeleteFunc(b.waiting, func(peer measurement.PeerIndex) bool {
		switch {
		case b.round != t.round, t.Pool.Issuer.GetCapacity(peer) == 0, now.Sub(b.release.StartAt) > timing.ReconnectTimeout:
			return true
		case !t.Pool.Placement.IsAvailable(peer):
			return t.Pool.Placement.IsStable(now)
		case !group.AddOwnerExchange(peer, t.buildVersions(peer, limitCanaries(t.roles.Sources[peer]&b.canaries, t.Pool.Issuer.GetCapacity(peer))), t.Pool.Placement):
			return false
		}
		b.openCount++
		return true
	})
	if b.openCount+len(b.waiting) == 0 {
		t.endBurst(b)
	}
}

func (t *Test) buildVersions(source measurement.PeerIndex, canaries measurement.CanaryMask) *control.Payload {
	payload := t.buildPayload(canaries, func(id uint64, index uint8) gossip.Message {
		return measurement.NewCanaryVersion(id, t.getFirstNumber()+index, source, t.round.rank)
	})
	payload.Query = []gossip.Message{measurement.Slot{Channel: payload.Messages[0].Channel}.NewRelease()}
	return payload
}

func (t *Test) endBurst(b *burst) {
	b.release.HasSpread, t.record.IsInjecting = true, false
	// A non-expiring relay hears only sources, and can get the burst late: over one slow link, or over a path of them if it has few links.
	lateness, isDense := t.Guard.Lateness, t.roles != nil && !t.roles.HasLowDegrees
	if isDense {
		lateness = min(lateness, t.roles.LongestDelay)
	}
	if (!isDense || lateness > gossip.FloodWindow) && b.canaries.Count() > b.release.UnlistedReplacements {
		b.release.QuietUntil = b.release.StartAt.Add(timing.WaveTime/2 + lateness + t.Guard.Spacing)
	}
	switch t.saveRecord(); {
	case b.round == nil, b.round != t.round:
	case 2*b.answerCount < b.sourceCount: // an outage
		t.round.remaining |= b.canaries
	case 2*b.lackingCount > b.answerCount: // nothing could leak
		t.Restart()
	default:
		t.recordInjection(b.canaries, b.mostlyWrittenAt)
		for index := range t.record.Channels {
			if b.canaries>>index&1 != 0 {
				t.record.Channels[index].RelayedAt = t.Pool.Anchor.Convert(b.release.StartAt)
			}
		}
	}
}

func (b *burst) applyResult(result grant.Result) {
	if result.HadStalled {
		return
	}
	if b.openCount--; 10*b.answerCount < 9*b.sourceCount {
		b.mostlyWrittenAt = clock.GetLater(b.mostlyWrittenAt, result.EstimatedAt)
	}
	if b.release.LastEchoAt = clock.GetLater(b.release.LastEchoAt, result.EstimatedAt); result.Status != grant.Answered {
		b.waiting = append(b.waiting, result.Peer)
	} else if b.answerCount++; result.Answer.Held == 0 {
		b.lackingCount++
	}
}
