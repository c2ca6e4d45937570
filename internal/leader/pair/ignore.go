package pair

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

const (
	// ignoreSampleSize peers are polled until most of them accept the channel again. All others are polled after that.
	ignoreSampleSize = 32
	// The polls of a peer take one credit in each ignorePollInterval, and at most one in ignoreCreditInverse.
	ignorePollInterval  = time.Second
	ignoreCreditInverse = 6
	// ignoreQuorum peers must show a duration for it to be the shortest. A single peer can lose its state by restarting.
	ignoreQuorum = 2
	// The test awaits all but the tolerated number of peers. It ends once the channel is maxSurveyFactor times as old
	// as when most accepted it, but not before peers with the usual duration can have done so.
	maxSurveyFactor = 3
	// The test is repeated if it misses the moment at which peers accept the channel by over maxPollGap, as after an outage.
	maxPollGap = 10 * time.Second
	// Until then it gets a further channel after every backupExpiryCount expiries, so that a repetition need not wait for a new one.
	backupExpiryCount = 2
)

// ignoreResult holds the best bounds of the tests so far.
type ignoreResult struct {
	// AcceptedAge bounds the longest sum of a peer's expiry and ignore duration. Duration is measurement.Pair.IgnoreDuration.
	AcceptedAge, Duration time.Duration
	// IsPrecise is true if no further test is needed.
	IsPrecise bool
}

// ignoredChannel is a channel that nobody renews.
type ignoredChannel struct {
	// ID was released at the cluster time ReleasedAt. Peers is nil until it has spread.
	ID         uint64
	ReleasedAt time.Time
	// Peers had relayed it by RelayedUntil, and have not accepted it again.
	Peers        *bitset.BitSet
	RelayedUntil channel.Time
}

// ignoreRecord is the saved part of an ignoreTest.
type ignoreRecord struct {
	// Channels is ordered by age. The running test has the first.
	Channels []*ignoredChannel
	// RejectedAges holds a lower bound of the latest age at which each polled peer ignored the channel.
	RejectedAges map[measurement.PeerIndex]time.Duration
	// EndAges holds those of the sampled peers that have accepted it since.
	EndAges []time.Duration
	// SurveyAge is 0 until most of the sample has accepted the channel. AcceptedAge is an upper bound of the longest
	// age at which a peer did so, if it is in the sample or had ignored the survey.
	SurveyAge, AcceptedAge time.Duration
	// LateCount counts the sampled peers that accepted it over maxPollGap after their last rejection.
	LateCount int
	// Result is nil until the first test has ended. It outlasts the fields of the running test.
	Result *ignoreResult
}

// ignoreTest measures how long peers ignore an expired channel. It stages a message on a channel that they
// have relayed and that nobody renews, and queries it.
type ignoreTest struct {
	pool   *channel.Pool
	record ignoreRecord
	// polls holds the time of each peer's next poll.
	polls      map[measurement.PeerIndex]time.Time
	nextStepAt time.Time
}

// needsChannel reports whether the test must get a channel.
func (t *ignoreTest) needsChannel(now time.Time) bool {
	channels, result := t.record.Channels, t.record.Result
	return (result == nil || !result.IsPrecise) &&
		(len(channels) == 0 || t.pool.Anchor.Convert(now).Sub(channels[len(channels)-1].ReleasedAt) > backupExpiryCount*t.pool.GetLongestExpiry())
}

// addChannel takes a channel whose first sequence is being released.
func (t *ignoreTest) addChannel(id uint64, now time.Time) {
	t.record.Channels = append(t.record.Channels, &ignoredChannel{ID: id, ReleasedAt: t.pool.Anchor.Convert(now)})
	t.saveRecord(now)
}

// restart discards the running test, and the oldest channelCount channels.
func (t *ignoreTest) restart(channelCount int, now time.Time) {
	t.record = ignoreRecord{Channels: t.record.Channels[channelCount:], Result: t.record.Result}
	t.saveRecord(now)
}

func (t *ignoreTest) saveRecord(now time.Time) {
	t.pool.Issuer.Changes[state.IgnoreKey] = &t.record
	t.pool.SaveClock(now)
}

// estimateDuration returns measurement.Pair.IgnoreDuration, or an estimate until the test is complete.
func (t *ignoreTest) estimateDuration() time.Duration {
	if t.record.Result != nil {
		return t.record.Result.Duration
	}
	return measurement.UsualIgnoreDuration
}

// estimateAcceptedAge returns ignoreResult.AcceptedAge, or an estimate until a test has ended.
func (t *ignoreTest) estimateAcceptedAge() time.Duration {
	if t.record.Result != nil {
		return t.record.Result.AcceptedAge
	}
	return max(t.record.AcceptedAge, t.getUsualAge())
}

func (t *ignoreTest) getUsualAge() time.Duration {
	return t.pool.GetLongestExpiry() + measurement.UsualIgnoreDuration
}

// step takes the released batches that can still cause a message, and polls the peers that are due.
func (t *ignoreTest) step(relays []channel.Relay, now time.Time) {
	p, r := t.pool, &t.record
	r.Channels = slices.DeleteFunc(r.Channels, func(tested *ignoredChannel) bool { return tested.Peers == nil && !t.recordSpread(tested, relays, now) })
	switch {
	case len(r.Channels) == 0 || r.Channels[0].Peers == nil:
	case p.Expiry.Longest == 0 || p.ReadClock(now) < r.Channels[0].RelayedUntil+p.GetLifetime(): // a poll would renew the channel
	case now.After(t.nextStepAt) && p.Placement.IsStable(now):
		t.nextStepAt = now.Add(timing.MaintenanceInterval)
		t.advanceTest(now)
	}
}

// recordSpread reports whether tested is among relays.
func (t *ignoreTest) recordSpread(tested *ignoredChannel, relays []channel.Relay, now time.Time) bool {
	index := slices.IndexFunc(relays, func(relay channel.Relay) bool { return relay.Slot.Channel == tested.ID })
	if index >= 0 && !relays[index].SpreadEndedAt.IsZero() {
		tested.Peers, tested.RelayedUntil = relays[index].Echoed.Clone(), t.pool.ReadClock(relays[index].SpreadEndedAt)+t.pool.EchoUncertainty
		t.saveRecord(now)
	}
	return index >= 0
}

func (t *ignoreTest) advanceTest(now time.Time) {
	p, r, tested := t.pool, &t.record, t.record.Channels[0]
	remaining := channel.ListIndexes(tested.Peers.Intersection(&p.Placement.Available).Intersection(p.Tested).Difference(&p.NonExpiring))
	age := p.Anchor.Convert(now).Sub(tested.ReleasedAt)
	if r.SurveyAge == 0 {
		if remaining = remaining[:min(len(remaining), max(0, ignoreSampleSize-len(r.EndAges)))]; len(r.EndAges) > len(remaining) {
			r.SurveyAge = age
			t.saveRecord(now)
		}
	} else if len(remaining) <= p.Placement.GetToleratedCount() && t.haveRejected(remaining) || age > max(maxSurveyFactor*r.SurveyAge, t.getUsualAge()+maxPollGap) {
		t.completeTest(now)
		return
	}
	if len(remaining)+len(r.EndAges) == 0 && p.Placement.Available.Any() { // all of its peers have left
		t.restart(1, now)
	} else if !p.AreCreditsNeeded {
		t.pollPeers(remaining, now)
	}
}

// haveRejected reports whether each of peers has ignored the channel after most others had accepted it.
func (t *ignoreTest) haveRejected(peers []measurement.PeerIndex) bool {
	return !slices.ContainsFunc(peers, func(peer measurement.PeerIndex) bool { return t.record.RejectedAges[peer] < t.record.SurveyAge })
}

func (t *ignoreTest) completeTest(now time.Time) {
	r := &t.record
	ages := slices.Sorted(slices.Values(r.EndAges))
	age := ages[min(ignoreQuorum, len(ages))-1]
	result := &ignoreResult{AcceptedAge: r.AcceptedAge, Duration: max(0, age-age/timing.MaxClockDriftInverse-t.pool.Expiry.Longest), IsPrecise: r.LateCount < ignoreQuorum}
	if earlier := r.Result; earlier != nil && !result.IsPrecise {
		result.AcceptedAge, result.Duration = min(result.AcceptedAge, earlier.AcceptedAge), max(result.Duration, earlier.Duration)
	}
	if r.Result = result; result.IsPrecise {
		t.restart(len(r.Channels), now)
	} else {
		t.restart(1, now)
	}
}

func (t *ignoreTest) pollPeers(peers []measurement.PeerIndex, now time.Time) {
	p, tested := t.pool, t.record.Channels[0]
	probe := []gossip.Message{{Channel: tested.ID, Sequence: measurement.FirstRenewalSequence, Rank: 1}}
	payload, interval := &control.Payload{Messages: probe, Query: probe}, max(ignorePollInterval, ignoreCreditInverse*time.Second/time.Duration(p.Issuer.Ledger.Limit))
	group := p.Issuer.NewGroup(0, func(result grant.Result) {
		if slices.Contains(t.record.Channels, tested) {
			t.recordAnswer(result, now)
		}
	}, now)
	if t.polls == nil {
		t.polls = map[measurement.PeerIndex]time.Time{}
	}
	maps.DeleteFunc(t.polls, func(_ measurement.PeerIndex, dueAt time.Time) bool { return !now.Before(dueAt) })
	for _, peer := range peers {
		if _, isWaiting := t.polls[peer]; !isWaiting && group.AddOwnerExchange(peer, payload, p.Placement) {
			t.polls[peer] = now.Add(interval)
		}
	}
}

func (t *ignoreTest) recordAnswer(result grant.Result, grantedAt time.Time) {
	p, r, tested := t.pool, &t.record, t.record.Channels[0]
	if result.Status != grant.Answered || !tested.Peers.Test(uint(result.Peer)) {
		return
	}
	rejectedAge, hasRejected := r.RejectedAges[result.Peer]
	if result.Answer.Held == 0 {
		if r.RejectedAges == nil {
			r.RejectedAges = map[measurement.PeerIndex]time.Duration{}
		}
		r.RejectedAges[result.Peer] = max(rejectedAge, p.ReadClock(grantedAt)-tested.RelayedUntil)
	} else {
		age := p.Anchor.Convert(result.EstimatedAt).Sub(tested.ReleasedAt)
		if hasRejected || r.SurveyAge == 0 {
			r.AcceptedAge = max(r.AcceptedAge, age)
		}
		if r.SurveyAge == 0 {
			if r.EndAges = append(r.EndAges, rejectedAge); age-max(rejectedAge, p.GetLifetime()) > maxPollGap {
				r.LateCount++
			}
		}
		tested.Peers.Clear(uint(result.Peer))
		delete(r.RejectedAges, result.Peer)
	}
	p.Issuer.Changes[state.IgnoreKey] = r
}
