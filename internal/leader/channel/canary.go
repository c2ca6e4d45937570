package channel

import (
	"slices"
	"time"

	"gossipmap/internal/control"
	"gossipmap/internal/leader/budget"
	"gossipmap/internal/leader/grant"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// The first canary is renewed at canaryRenewalPercent of the expiry, and each further one 1% later.
// A later renewal would have a better map, and less time for a leader change.
const canaryRenewalPercent = 70

// canaryRecord is the saved part of a CanaryTest, without its roles.
type canaryRecord struct {
	Channels []uint64
	// RelayedUntil follows the last write and the last echo of their seeds.
	RelayedUntil poolTime
	// RefreshedAt is the cluster time of the first seed, or of the start of the latest complete renewal.
	RefreshedAt  time.Time
	RenewalCount uint32
	// RoundCount counts the rounds that have started. IsInjecting is true while a burst has not spread.
	RoundCount             int
	IsInjecting, HasPassed bool
	// LastSeed is the highest channel that any test of the sweep has been offered.
	LastSeed uint64
}

// CanaryTest seeds, renews and injects the canaries of a sweep. The engine chooses their members
// and judges their leaks.
type CanaryTest struct {
	Pool  *Pool
	Guard *budget.Guard

	record canaryRecord
	// roles is nil until the first renewal.
	roles *measurement.CanaryRoles
	// unrenewed is nil unless a renewal is running. It holds the members that each started canary has yet to reach.
	unrenewed        [][]measurement.PeerIndex
	renewalStartedAt time.Time
	// round is nil unless versions are to be injected. bursts holds those that can still cause a message.
	round  *canaryRound
	bursts []*canaryBurst
	report measurement.CanaryReport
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
		t.round = newCanaryRound(t.roles.Sources)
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
	t.record, t.roles, t.unrenewed, t.round = canaryRecord{LastSeed: t.record.LastSeed}, nil, nil, nil
	t.report = measurement.CanaryReport{IsRestarted: t.record.LastSeed != 0}
	t.Pool.Issuer.Changes[state.CanaryRolesKey] = nil
	t.saveRecord()
}

func (t *CanaryTest) saveRecord() { t.Pool.Issuer.Changes[state.CanaryKey] = &t.record }

// CountMissingChannels returns the number of channels that seeds have yet to provide. Where the
// budget cannot seed all of them in half of an expiry, the test has fewer.
func (t *CanaryTest) CountMissingChannels(now time.Time) int {
	if t.roles != nil || len(t.record.Channels) > 0 && t.getAgePercent(now) > 100/2 {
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
			t.record.Channels = append(t.record.Channels, first+offset)
			t.record.RelayedUntil = max(t.record.RelayedUntil, t.Pool.readClock(seed.SpreadEndedAt))
		}
		t.record.LastSeed = first
		t.saveRecord()
	}
	if endedAt := t.Pool.readClock(seed.WritesEndedAt); endedAt > t.record.RelayedUntil && slices.Contains(t.record.Channels, seed.Slot.Channel) {
		t.record.RelayedUntil = endedAt
		t.saveRecord()
	}
}

// getAgePercent returns the time since the canaries were refreshed, in percent of the shortest expiry.
func (t *CanaryTest) getAgePercent(now time.Time) int {
	return int(100 * t.Pool.Anchor.Convert(now).Sub(t.record.RefreshedAt).Abs().Seconds() / t.Pool.Expiry.Shortest.Seconds())
}

// NeedsRoles reports whether the first renewal is due.
func (t *CanaryTest) NeedsRoles(now time.Time) bool {
	return t.roles == nil && len(t.record.Channels) > 0 && t.getAgePercent(now) >= canaryRenewalPercent
}

// SetRoles answers NeedsRoles. With nil, the test begins again.
func (t *CanaryTest) SetRoles(roles *measurement.CanaryRoles) {
	if roles == nil || len(t.record.Channels) == 0 {
		t.Restart()
		return
	}
	for peer := range roles.Sources {
		roles.Sources[peer] &= allCanaries >> (measurement.CanaryCount - len(t.record.Channels))
	}
	t.roles, t.round, t.Pool.Issuer.Changes[state.CanaryRolesKey] = roles, newCanaryRound(roles.Sources), roles
}

// Step renews the canaries, and follows their bursts.
func (t *CanaryTest) Step(now time.Time) {
	t.stepBursts(now)
	switch {
	case len(t.record.Channels) == 0, t.record.HasPassed, t.record.IsInjecting && len(t.bursts) > 0:
	case t.getAgePercent(now) >= 100, t.record.RenewalCount == maxRenewalCount, t.round != nil && t.round.rank == 0 && t.record.RoundCount == maxRoundCount:
		t.Restart()
	case t.roles != nil && t.getAgePercent(now) >= canaryRenewalPercent:
		t.renewCanaries(now)
	}
}

func (t *CanaryTest) renewCanaries(now time.Time) {
	if t.unrenewed == nil {
		t.renewalStartedAt = now
	}
	for index := len(t.unrenewed); index < min(len(t.record.Channels), t.getAgePercent(now)-canaryRenewalPercent+1); index++ {
		t.unrenewed = append(t.unrenewed, slices.Concat(selectPeers(t.roles.Sources, 1<<index), selectPeers(t.roles.Sinks, 1<<index)))
	}
	isComplete := len(t.unrenewed) == len(t.record.Channels)
	for index, members := range t.unrenewed {
		if len(members) == 0 {
			continue
		}
		group, payload := t.Pool.Issuer.NewGroup(0, func(grant.Result) {}, now), newRenewalPayload(t.record.Channels[index], t.record.RenewalCount)
		group.SendWindow = t.Pool.SendWindow
		t.unrenewed[index] = slices.DeleteFunc(members, func(peer measurement.PeerIndex) bool { return t.Pool.grantExchange(group, peer, payload) })
		isComplete = isComplete && len(t.unrenewed[index]) <= t.Pool.Placement.GetToleratedCount() && !slices.ContainsFunc(t.unrenewed[index], t.Pool.Placement.IsAvailable)
	}
	if isComplete || t.getAgePercent(now) >= (100+canaryRenewalPercent+measurement.CanaryCount)/2 && t.countUnrenewed() < len(t.roles.Sources)/measurement.CanaryCount {
		t.unrenewed, t.record.RenewalCount, t.record.RefreshedAt = nil, t.record.RenewalCount+1, t.Pool.Anchor.Convert(t.renewalStartedAt)
		t.saveRecord()
	}
}

// countUnrenewed counts the missing renewals of listed peers.
func (t *CanaryTest) countUnrenewed() (count int) {
	for _, peer := range slices.Concat(t.unrenewed...) {
		if t.Pool.Placement.Roster.Listed[peer] {
			count++
		}
	}
	return count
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
		if isKnown && t.roles.Sources[leak.Source]>>leak.Canary&1 != 0 {
			t.report.Leaks = append(t.report.Leaks, leak)
		}
	}
}

// TakeReport returns what has happened since the last call, and false if nothing has.
func (t *CanaryTest) TakeReport(now time.Time) (measurement.CanaryReport, bool) {
	report := t.report
	report.At, t.report = t.Pool.Anchor.Convert(now), measurement.CanaryReport{}
	return report, report.IsRestarted || report.IsRoundComplete || len(report.Leaks) > 0
}

// ApplyVerdict takes the engine's latest verdict.
func (t *CanaryTest) ApplyVerdict(verdict measurement.CanaryVerdict) {
	if t.roles == nil {
		return
	}
	if verdict.HasPassed != t.record.HasPassed {
		t.record.HasPassed = verdict.HasPassed
		t.saveRecord()
	}
	if len(verdict.Repetitions) > 0 {
		sources := make([]measurement.CanaryMask, len(t.roles.Sources))
		for _, leak := range verdict.Repetitions {
			sources[leak.Source] |= 1 << leak.Canary
		}
		t.round = newCanaryRound(sources)
		t.round.isRepetition = true
	}
}
