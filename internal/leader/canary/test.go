// Package canary tests whether a hidden peer keeps channels, in a sweep without channel pairs. docs/hidden-relays.md has the method.
package canary

import (
	"math/bits"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/control"
	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/source"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

type seededChannel struct {
	ID uint64
	// RelayedUntil follows the last write and the last echo of the seed.
	RelayedUntil channel.Time
	// RelayedAt is the cluster time of the seed or of the latest complete burst, from which the channel is idle at a non-expiring relay.
	RelayedAt time.Time
}

// testRecord is the saved part of a Test, without its roles.
type testRecord struct {
	Channels []seededChannel
	// RefreshedAt is the cluster time of the first seed, or of the start of the latest complete renewal.
	RefreshedAt  time.Time
	RenewalCount uint32
	// RoundCount counts the rounds that have started. IsInjecting is true while a burst has not spread.
	RoundCount             int
	IsInjecting, HasPassed bool
	// HasUnsettledBurst is true while a burst counts against the budget.
	HasUnsettledBurst bool
	// IsMapComplete is true if the roles were chosen below rareUnknownDegree.
	IsMapComplete bool
	// Injected holds the canaries that a burst has had or left out. IdleTime is the longest time for which
	// one of firstGroup can have been idle at a non-expiring relay before a burst.
	Injected measurement.CanaryMask
	IdleTime time.Duration
	// LastSeed is the highest channel that any test of the sweep has been offered.
	LastSeed uint64
	// IsPostponed is true while the seeds wait for the map.
	IsPostponed    bool
	PostponedCount int
	// PassedCount counts the canaries of earlier tests. IsSecondTest is true once the engine has asked for a further one.
	PassedCount  int
	IsSecondTest bool
}

// Test seeds, renews and injects the canaries of a sweep. The engine chooses their members
// and judges their leaks.
type Test struct {
	*source.Base
	// FindSpareChannels returns the consecutive channels of a frame that can become canaries.
	FindSpareChannels func(frame *source.Entry) (first uint64, count int)
	// IsEnabled is false without canaries, and after End.
	IsEnabled bool

	record  testRecord
	instant time.Time
	wait    progressWait
	// roles is nil until the first renewal.
	roles *measurement.CanaryRoles
	// renewal is nil unless one is running.
	renewal *renewal
	// round is nil unless versions are to be injected. bursts holds those that can still cause a message.
	round  *round
	bursts []*burst
	// hasInjected is false until this leader starts a round. Probers repeat the leaks of earlier ones.
	hasInjected bool
	// report holds what the engine has not taken. roundReport is nil unless the latest round has all canaries and this leader started it.
	report      measurement.CanaryReport
	roundReport *measurement.CanaryReport
}

// Start takes over the test of an earlier leader if isUsable. It repeats an incomplete round,
// and reports a complete one again, from which the engine derives any repetition.
func (t *Test) Start(saved map[string][]byte, isUsable bool, now time.Time) error {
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
		if err := state.DecodeValue(saved, state.CanaryLeaksKey, &t.report); err != nil {
			return err
		}
	}
	if !t.report.IsRoundComplete {
		t.startRound()
	}
	if t.record.HasUnsettledBurst {
		restored := t.addBurst(allCanaries, now)
		if restored.release.HasSpread = true; t.record.IsInjecting {
			restored.release.LastEchoAt = now.Add(timing.Lease)
		}
	}
	return nil
}

// Restart discards the channels, so that the test begins again with new ones.
func (t *Test) Restart() {
	r := &t.record
	if r.PassedCount == 0 {
		r.IdleTime = 0
	}
	*r = testRecord{LastSeed: r.LastSeed, PostponedCount: r.PostponedCount, PassedCount: r.PassedCount, IdleTime: r.IdleTime, IsSecondTest: r.IsSecondTest}
	t.roles, t.renewal, t.round, t.hasInjected = nil, nil, nil, false
	t.report, t.roundReport = measurement.CanaryReport{IsRestarted: t.record.LastSeed != 0}, nil
	t.Pool.Issuer.Changes[state.CanaryRolesKey], t.Pool.Issuer.Changes[state.CanaryLeaksKey] = nil, nil
	t.saveRecord()
}

func (t *Test) saveRecord() { t.Pool.Issuer.Changes[state.CanaryKey] = &t.record }

// getAgePercent returns the time since the canaries were refreshed, in percent of the shortest expiry.
func (t *Test) getAgePercent(now time.Time) int {
	return int(100 * t.Pool.Anchor.Convert(now).Sub(t.record.RefreshedAt).Abs().Seconds() / t.Pool.Expiry.Shortest.Seconds())
}

// HasPassed reports whether the engine has found no sign of a non-expiring relay in the test.
func (t *Test) HasPassed() bool { return t.record.HasPassed }

func (t *Test) startRound() {
	t.round, t.roundReport = &round{remaining: t.getActiveCanaries()}, &measurement.CanaryReport{}
}

// getActiveCanaries returns the seeded canaries that have members.
func (t *Test) getActiveCanaries() (canaries measurement.CanaryMask) {
	for _, mask := range t.roles.Sources {
		canaries |= mask
	}
	return canaries & (allCanaries >> (measurement.CanaryCount - len(t.record.Channels)))
}

// stepChannels renews the canaries, and follows their bursts.
func (t *Test) stepChannels(now time.Time) {
	t.stepBursts(now)
	switch {
	case len(t.record.Channels) == 0, t.record.HasPassed:
	case t.getAgePercent(now) >= 100, t.record.RenewalCount == measurement.MaxRenewalCount, t.round != nil && t.round.rank == 0 && t.record.RoundCount == maxRoundCount:
		t.Restart()
	case t.getIdleTime(t.getDueCanaries(now), now) > 2*t.getLifetime(): // new canaries take less time than channels that are as old
		t.Restart()
	case t.renewal != nil:
		t.advanceRenewal(now)
	case t.roles != nil && t.getAgePercent(now) >= renewalPercent:
		t.startRenewal(now)
	}
}

func (t *Test) buildPayload(canaries measurement.CanaryMask, newMessage func(id uint64, index uint8) gossip.Message) *control.Payload {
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
		canaries &^= 1 << (bits.Len32(uint32(canaries)) - 1)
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
