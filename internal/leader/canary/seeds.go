package canary

import (
	"time"

	"gossipmap/internal/leader/channel"
	"gossipmap/internal/leader/state"
	"gossipmap/internal/measurement"
)

const (
	// No seed adds a canary once the first is older than seedingPercent of the shortest expiry.
	seedingPercent = 40
	// A test has usualCanaryCount channels. On up to maxIdlePeerCount peers the first minute usually
	// has idle time, so it has measurement.CanaryCount if the budget allows a whole group in each seed.
	usualCanaryCount = 16
	maxIdlePeerCount = 1000
	// With more than maxUndecidedShare of the pairs undecided, or maxUnknownDegree undiscovered candidates
	// for each peer, such links would reach nearly all sinks.
	maxUndecidedShare = 0.3
	maxUnknownDegree  = 10
	// The second seeds come below reseedUndecidedShare, and the third only once the map is ready.
	reseedUndecidedShare = 0.7
	// Below rareUnknownDegree, hardly any sink has two unknown links, let alone two slow ones.
	rareUnknownDegree = 0.1
)

// CountMissingChannels returns the number of channels that seeds have yet to provide.
// Where the budget cannot seed enough of them in time, the test has fewer.
func (t *Test) CountMissingChannels(now time.Time) int {
	if t.roles != nil || t.record.IsPostponed || len(t.record.Channels) > 0 && t.getAgePercent(now) > seedingPercent {
		return 0
	}
	count, maxOmitted := measurement.CanaryCount-len(t.record.Channels), 2*maxOmittedCount
	if t.Pool.Tested.Count() > maxIdlePeerCount || t.Guard.Limit <= measurement.MaxCanaryBurst || t.Guard.PathReserve > 0 {
		count, maxOmitted = usualCanaryCount-len(t.record.Channels), maxOmittedCount
	}
	if count <= maxOmitted {
		return 0
	}
	return count
}

// AddSeed takes the consecutive channels of a seed that has spread, as many as share a burst. It can be called repeatedly.
func (t *Test) AddSeed(seed channel.Relay, channelCount int, releasedAt, now time.Time) {
	if first := seed.Slot.Channel; first > t.record.LastSeed && t.roles == nil {
		if len(t.record.Channels) == 0 {
			t.record.RefreshedAt = releasedAt
		}
		for offset := range uint64(min(channelCount, measurement.MaxCanaryBurst, measurement.CanaryCount-len(t.record.Channels))) {
			t.record.Channels = append(t.record.Channels, seededChannel{first + offset, t.Pool.ReadClock(now), releasedAt})
		}
		t.record.LastSeed = first
		t.saveRecord()
	}
	for index, c := range t.record.Channels {
		if endedAt := t.Pool.ReadClock(seed.WritesEndedAt); c.ID-seed.Slot.Channel < uint64(channelCount) && endedAt > c.RelayedUntil {
			t.record.Channels[index].RelayedUntil = endedAt
			t.saveRecord()
		}
	}
}

// GetChannelCount returns the number of canaries that can get members.
func (t *Test) GetChannelCount() int { return len(t.record.Channels) }

// NeedsRoles reports whether the members must be chosen now. If the map is not complete
// enough for that, it discards the canaries, and lets new ones be seeded once the map is further.
// A renewal at all peers would not do, because it does not refresh them at a non-expiring relay.
func (t *Test) NeedsRoles(progress *measurement.Progress, now time.Time) bool {
	peerCount := float64(t.Pool.Tested.Count())
	undecidedShare := float64(progress.UndecidedPairs) / (peerCount * peerCount / 2)
	unknownDegree := 2 * float64(progress.CandidateLinks) / peerCount * undecidedShare / (1 - undecidedShare)
	isMapBehind := (undecidedShare > maxUndecidedShare || unknownDegree > maxUnknownDegree) && progress.ProvedTwice == 0
	t.record.IsPostponed = t.record.IsPostponed && isMapBehind && (undecidedShare > reseedUndecidedShare || t.record.PostponedCount > 1)
	if t.roles != nil || len(t.record.Channels) == 0 || t.getAgePercent(now) < renewalPercent {
		return false
	}
	if t.record.IsMapComplete = unknownDegree < rareUnknownDegree; isMapBehind {
		t.Restart()
		t.record.IsPostponed, t.record.PostponedCount = true, t.record.PostponedCount+1
	}
	return !t.record.IsPostponed
}

// SetRoles answers NeedsRoles.
func (t *Test) SetRoles(roles *measurement.CanaryRoles) {
	if len(t.record.Channels) > 0 {
		t.roles, t.Pool.Issuer.Changes[state.CanaryRolesKey] = roles, roles
		t.startRound()
	}
}
