package channel

import (
	"math/bits"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// These are ages of the canaries, in percent of the shortest expiry.
const (
	// No seed adds a canary after seedingPercent.
	seedingPercent = 40
	// A renewal starts at renewalPercent. A later one would have a better map, and less time for a leader change.
	renewalPercent = 72
	// The canaries follow each other for renewalSpanPercent, so that staging keeps its credits.
	renewalSpanPercent = 14
	// After renewalEndPercent, it no longer waits for a few members.
	renewalEndPercent = 97
)

const (
	// With more than maxUndecidedShare of the pairs undecided, or maxUnknownDegree undiscovered candidates
	// for each peer, such links would reach nearly all sinks.
	maxUndecidedShare = 0.3
	maxUnknownDegree  = 10
	// Below rareUnknownDegree, hardly any sink has two unknown links, let alone two slow ones.
	rareUnknownDegree = 0.1
	// Where the budget seeds few canaries, the test is repeated until minCanaryCount have passed.
	minCanaryCount = 6
)

type canaryChannel struct {
	ID uint64
	// RelayedUntil follows the last write and the last echo of the seed.
	RelayedUntil poolTime
	// RelayedAt is the cluster time of the seed or of the latest burst, from which the channel is idle at a keeper.
	RelayedAt time.Time
}

// canaryRecord is the saved part of a CanaryTest, without its roles.
type canaryRecord struct {
	Channels []canaryChannel
	// RefreshedAt is the cluster time of the first seed, or of the start of the latest complete renewal.
	RefreshedAt  time.Time
	RenewalCount uint32
	// RoundCount counts the rounds that have started. IsInjecting is true while a burst has not spread.
	RoundCount             int
	IsInjecting, HasPassed bool
	// IsMapComplete is true if the roles were chosen below rareUnknownDegree.
	IsMapComplete bool
	// IsReused is true if the channels are reused. They then show only the keepers that have joined since their fill.
	IsReused bool
	// LastSeed is the highest channel that any test of the sweep has been offered.
	LastSeed uint64
	// IsPostponed is true while the seeds wait for the map. LateCount counts the tests that were injected too late.
	IsPostponed               bool
	LateCount, PostponedCount int
	// PassedCount counts the canaries of earlier tests that had too few.
	PassedCount int
}

// CanaryTest seeds, renews and injects the canaries of a sweep. The engine chooses their members
// and judges their leaks.
type CanaryTest struct {
	Pool      *Pool
	Guard     *budget.Guard
	IsEnabled bool

	record canaryRecord
	// roles is nil until the first renewal.
	roles *measurement.CanaryRoles
	// renewal is nil unless one is running.
	renewal *canaryRenewal
	// round is nil unless versions are to be injected. bursts holds those that can still cause a message.
	round  *canaryRound
	bursts []*canaryBurst
	report measurement.CanaryReport
}

// canaryRenewal stages one message on each canary at each of its members.
type canaryRenewal struct {
	startedAt time.Time
	canaries  measurement.CanaryMask
	// missing holds, by peer, the canaries without a write.
	missing  []measurement.CanaryMask
	payloads map[measurement.CanaryMask]*control.Payload
}

// Start takes over the test of an earlier leader if isUsable. Leaks are not saved, so it repeats the injection.
func (t *CanaryTest) Start(saved map[string][]byte, isUsable bool, now time.Time) error {
	if !isUsable {
		t.Restart()
		return nil
	}
	if err := state.DecodeValue(saved, state.CanaryKey, &t.record); err != nil {
		return err
	}
	if err := state.DecodeValue(saved, state.CanaryRolesKey, &t.roles); err != nil || t.roles == nil {
		return err
	}
	if t.report.IsRoundComplete = t.record.HasPassed; !t.record.HasPassed {
		t.round = &canaryRound{remaining: t.getActiveCanaries()}
	}
	if t.record.RoundCount > 0 { // the latest burst may still count against the budget
		restored := t.addBurst(allCanaries, now)
		if restored.release.HasSpread = true; t.record.IsInjecting {
			restored.release.LastEchoAt = now.Add(timing.Lease)
		}
	}
	return nil
}

// Restart discards the channels, so that the test begins again with new ones.
func (t *CanaryTest) Restart() {
	r := &t.record
	*r = canaryRecord{LastSeed: r.LastSeed, LateCount: r.LateCount, PostponedCount: r.PostponedCount, PassedCount: r.PassedCount}
	t.roles, t.renewal, t.round = nil, nil, nil
	t.report = measurement.CanaryReport{IsRestarted: t.record.LastSeed != 0}
	t.Pool.Issuer.Changes[state.CanaryRolesKey] = nil
	t.saveRecord()
}

func (t *CanaryTest) saveRecord() { t.Pool.Issuer.Changes[state.CanaryKey] = &t.record }

// CountMissingChannels returns the number of channels that seeds have yet to provide. Where the
// budget cannot seed all of them in time, the test has fewer.
func (t *CanaryTest) CountMissingChannels(now time.Time) int {
	if t.roles != nil || t.record.IsPostponed || len(t.record.Channels) > 0 && t.getAgePercent(now) > seedingPercent {
		return 0
	}
	return measurement.CanaryCount - len(t.record.Channels)
}

// AddSeed takes the consecutive channels of a seed that has spread. It can be called repeatedly.
func (t *CanaryTest) AddSeed(seed Relay, channelCount int, releasedAt time.Time) {
	if first := seed.Slot.Channel; first > t.record.LastSeed && t.roles == nil {
		if len(t.record.Channels) == 0 {
			t.record.RefreshedAt = releasedAt
		}
		for offset := range uint64(min(channelCount, measurement.CanaryCount-len(t.record.Channels))) {
			t.record.Channels = append(t.record.Channels, canaryChannel{first + offset, t.Pool.readClock(seed.SpreadEndedAt), releasedAt})
		}
		t.record.LastSeed = first
		t.saveRecord()
	}
	for index, c := range t.record.Channels {
		if endedAt := t.Pool.readClock(seed.WritesEndedAt); c.ID-seed.Slot.Channel < uint64(channelCount) && endedAt > c.RelayedUntil {
			t.record.Channels[index].RelayedUntil = endedAt
			t.saveRecord()
		}
	}
}

// addReusedChannel takes a channel whose second seed is being released, and reports whether the test needs it.
func (t *CanaryTest) addReusedChannel(id uint64, fill *measurement.Fill, now time.Time) bool {
	if !t.IsEnabled || t.CountMissingChannels(now) == 0 {
		return false
	}
	if len(t.record.Channels) == 0 {
		t.record.RefreshedAt = t.Pool.Anchor.Convert(now)
	}
	seededUntil := now.Add(timing.MaxSpreadTime)
	excess := fill.GetLongestExpiry(t.Pool.Anchor.Convert(seededUntil)) - t.Pool.getLongestExpiry()
	seededUntil = seededUntil.Add(max(0, excess))
	t.record.Channels, t.record.IsReused = append(t.record.Channels, canaryChannel{id, t.Pool.readClock(seededUntil), t.Pool.Anchor.Convert(seededUntil)}), true
	t.record.LastSeed = max(t.record.LastSeed, id)
	t.saveRecord()
	return true
}

// getAgePercent returns the time since the canaries were refreshed, in percent of the shortest expiry.
func (t *CanaryTest) getAgePercent(now time.Time) int {
	return int(100 * t.Pool.Anchor.Convert(now).Sub(t.record.RefreshedAt).Abs().Seconds() / t.Pool.Expiry.Shortest.Seconds())
}

// NeedsRoles reports whether the members must be chosen now. If the map is not complete
// enough for that, it discards the canaries, and lets new ones be seeded once the map is further.
// A renewal at all peers would not do, because it does not refresh them at a keeper.
func (t *CanaryTest) NeedsRoles(progress *measurement.Progress, now time.Time) bool {
	peerCount := float64(t.Pool.Tested.Count())
	undecidedShare := float64(progress.UndecidedPairs) / (peerCount * peerCount / 2)
	unknownDegree := 2 * float64(progress.CandidateLinks) / peerCount * undecidedShare / (1 - undecidedShare)
	isMapBehind := func(factor float64) bool {
		return (undecidedShare > factor*maxUndecidedShare || unknownDegree > factor*factor*maxUnknownDegree) && progress.ProvedTwice == 0
	}
	// The second seeds come a little before the map is ready, and the third only once it is.
	t.record.IsPostponed = t.record.IsPostponed && (isMapBehind(2) || t.record.PostponedCount > 1 && isMapBehind(1))
	if t.roles != nil || len(t.record.Channels) == 0 || t.getAgePercent(now) < renewalPercent {
		return false
	}
	if t.record.IsMapComplete = unknownDegree < rareUnknownDegree; isMapBehind(1) {
		t.Restart()
		t.record.IsPostponed, t.record.PostponedCount = true, t.record.PostponedCount+1
	}
	return !t.record.IsPostponed
}

// HasPassed reports whether the engine has found no sign of a keeper in the test.
func (t *CanaryTest) HasPassed() bool { return t.record.HasPassed }

// SetRoles answers NeedsRoles.
func (t *CanaryTest) SetRoles(roles *measurement.CanaryRoles) {
	if len(t.record.Channels) > 0 {
		t.roles, t.Pool.Issuer.Changes[state.CanaryRolesKey] = roles, roles
		t.round = &canaryRound{remaining: t.getActiveCanaries()}
	}
}

// getActiveCanaries returns the seeded canaries that have members.
func (t *CanaryTest) getActiveCanaries() (canaries measurement.CanaryMask) {
	for _, mask := range t.roles.Sources {
		canaries |= mask
	}
	return canaries & (allCanaries >> (measurement.CanaryCount - len(t.record.Channels)))
}

// Step renews the canaries, and follows their bursts.
func (t *CanaryTest) Step(now time.Time) {
	t.stepBursts(now)
	switch {
	case len(t.record.Channels) == 0, t.record.HasPassed:
	case t.getAgePercent(now) >= 100, t.record.RenewalCount == maxRenewalCount, t.round != nil && t.round.rank == 0 && t.record.RoundCount == maxRoundCount:
		t.Restart()
	case t.isRoundLate(now):
		t.record.LateCount++
		t.Restart()
	case t.renewal != nil:
		t.advanceRenewal(now)
	case t.roles != nil && t.getAgePercent(now) >= renewalPercent:
		t.startRenewal(now)
	}
}

func (t *CanaryTest) startRenewal(now time.Time) {
	t.renewal = &canaryRenewal{startedAt: now, canaries: t.getActiveCanaries(), payloads: map[measurement.CanaryMask]*control.Payload{}}
	for peer, sinkMask := range t.roles.Sinks {
		t.renewal.missing = append(t.renewal.missing, t.renewal.canaries&(t.roles.Sources[peer]|sinkMask))
	}
	t.record.RenewalCount++
	t.saveRecord()
}

func (t *CanaryTest) advanceRenewal(now time.Time) {
	r, placement := t.renewal, t.Pool.Placement
	elapsedPercent := max(0, t.getAgePercent(now)-renewalPercent) // a new leader catches up at once
	due, missingCount, isBlocked := ^(allCanaries << (1 + elapsedPercent*r.canaries.Count()/renewalSpanPercent)), 0, false
	group := t.Pool.Issuer.NewGroup(0, func(grant.Result) {}, now)
	group.SendWindow = t.Pool.SendWindow
	for _, peer := range selectPeers(r.missing, due) {
		canaries := limitCanaries(r.missing[peer]&due, t.Guard.Limit/budget.MinLimit)
		if t.Pool.grantExchange(group, peer, t.getRenewalPayload(canaries)) {
			r.missing[peer] &^= canaries
		}
		if r.missing[peer] != 0 && placement.Roster.Listed[peer] {
			missingCount, isBlocked = missingCount+1, isBlocked || placement.IsAvailable(peer)
		}
	}
	isOverdue := elapsedPercent > renewalEndPercent-renewalPercent && 2*missingCount < int(t.Pool.Tested.Count())
	if isOverdue || r.canaries&^due == 0 && !isBlocked && missingCount <= placement.GetToleratedCount() {
		t.renewal, t.record.RefreshedAt = nil, t.Pool.Anchor.Convert(r.startedAt)
		t.saveRecord()
	}
}

func (t *CanaryTest) getRenewalPayload(canaries measurement.CanaryMask) *control.Payload {
	if t.renewal.payloads[canaries] == nil {
		t.renewal.payloads[canaries] = t.buildPayload(canaries, func(id uint64, _ uint8) gossip.Message {
			return newRenewalPayload(id, t.record.RenewalCount-1).Messages[0]
		})
	}
	return t.renewal.payloads[canaries]
}

func (t *CanaryTest) buildPayload(canaries measurement.CanaryMask, newMessage func(id uint64, index uint8) gossip.Message) *control.Payload {
	payload := &control.Payload{}
	for index, c := range t.record.Channels {
		if canaries>>index&1 != 0 {
			payload.Messages = append(payload.Messages, newMessage(c.ID, uint8(index)))
		}
	}
	return payload
}

// limitCanaries returns the first count of canaries.
func limitCanaries(canaries measurement.CanaryMask, count int) measurement.CanaryMask {
	for canaries.Count() > max(0, count) {
		canaries &^= 1 << (bits.Len16(uint16(canaries)) - 1)
	}
	return canaries
}

func selectPeers(masks []measurement.CanaryMask, canaries measurement.CanaryMask) (peers []measurement.PeerIndex) {
	for peer, mask := range masks {
		if mask&canaries != 0 {
			peers = append(peers, measurement.PeerIndex(peer))
		}
	}
	return peers
}

// AddLeaks takes what a prober has reported. Peers choose what they echo, so it keeps only the versions of the latest round.
func (t *CanaryTest) AddLeaks(hits []control.Hit) {
	for _, hit := range hits {
		leak := measurement.Leak{Source: hit.Probe.Source, Sink: hit.Probe.Sink, Canary: hit.Layer - t.getFirstNumber()}
		isKnown := t.record.RoundCount > 0 && uint(leak.Source) < uint(len(t.roles.Sources)) && leak.Sink >= 0 && t.Pool.Tested.Test(uint(leak.Sink))
		switch {
		case !isKnown || t.roles.Sources[leak.Source]>>leak.Canary&1 == 0:
		case int(leak.Sink) < len(t.roles.Sources) && t.roles.Sources[leak.Sink]>>leak.Canary&1 != 0:
			t.report.Relays = append(t.report.Relays, leak)
		default:
			t.report.Leaks = append(t.report.Leaks, leak)
		}
	}
}

// TakeReport returns what has happened since the last report, or false. During a burst it returns
// false, because the relays behind a leak may be reported after it.
func (t *CanaryTest) TakeReport(now time.Time) (measurement.CanaryReport, bool) {
	report := t.report
	if !report.IsRestarted && !report.IsRoundComplete && (len(report.Leaks) == 0 || t.hasBurstWithin(t.Pool.EchoUncertainty+timing.HeartbeatInterval, now)) {
		return report, false
	}
	report.At, t.report = t.Pool.Anchor.Convert(now), measurement.CanaryReport{}
	return report, true
}

// ApplyVerdict takes the engine's latest verdict, and reports whether it changes anything.
func (t *CanaryTest) ApplyVerdict(verdict measurement.CanaryVerdict) bool {
	if t.roles == nil || verdict == (measurement.CanaryVerdict{HasPassed: t.record.HasPassed}) {
		return false
	}
	if count := t.record.PassedCount + len(t.record.Channels); verdict.HasPassed && count < minCanaryCount {
		t.record.PassedCount = count
		t.Restart()
		return true
	}
	if t.record.HasPassed = verdict.HasPassed; verdict.Repetitions != 0 {
		t.round = &canaryRound{remaining: verdict.Repetitions, isRepetition: true}
	}
	t.saveRecord()
	return true
}
