package verify

import (
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
	"gossipmap/internal/sweep/pairs"
)

// channelTable follows who can relay on each channel. A peer relays a sequence only if it holds
// all lower ones, and the first is never sent again. So a peer at which a channel has once
// expired relays nothing more on it.
type channelTable struct {
	// expiry is the longest measured channel expiry, or 0 while it is unknown.
	expiry time.Duration
	latest map[uint64]channelState
	// hasAlarm is true after a measurement.Alarm. fills holds, by channel, those since the latest.
	hasAlarm bool
	fills    map[uint64]observedFill
	// controlStarts holds, by control channel, the batch that has started it since the latest alarm.
	controlStarts map[uint64]measurement.BatchID
	// pairs holds each channel pair under both of its channels.
	pairs map[uint64]*channelPair
}

func newChannelTable() channelTable {
	return channelTable{latest: map[uint64]channelState{}, pairs: map[uint64]*channelPair{}}
}

// channelState describes a channel at its latest batch.
type channelState struct {
	// members is nil while a hidden peer can relay.
	members    pairs.Set
	releasedAt time.Time
}

// findMembers returns the only peers that can have relayed record, or nil if a hidden peer can have.
func (v *Verifier) findMembers(record *measurement.Batch, responses []response) pairs.Set {
	if !v.rules.derivesMembers {
		if record.Members == nil {
			return nil
		}
		return selectPeers(len(v.peers), record.Members.Contains)
	}
	members := v.channels.deriveMembers(record, v.getExpiry(record), len(v.peers))
	for peer := range peerIndex(len(v.peers)) {
		if state := &v.peers[peer]; responses[peer].hasRelayed && state.calibration != nil && !state.isAlias() && !members.Contains(peer) &&
			!v.isRelayExplained(peer, record, members) {
			return nil // the channel has outlasted the measured expiry
		}
	}
	return members
}

// isRelayExplained reports whether peer, which is no member, can relay record although the channel has expired
// as measured: it has joined since the fill, or it is the new id of a member that has not responded since.
func (v *Verifier) isRelayExplained(peer peerIndex, record *measurement.Batch, members pairs.Set) bool {
	if !v.rules.explainsNewPeers || members == nil {
		return false
	}
	if fill := record.Channel.Fill; fill != nil && v.peers[peer].joinedAt.After(fill.ReleasedAt) || v.canRelayAsNonMember(peer, record) {
		return true
	}
	for member := range members.All() {
		if state := &v.peers[member]; state.isPeer() && !state.missingSince.IsZero() && state.lastAnswerAt.Before(v.peers[peer].firstAnswerAt) {
			return true
		}
	}
	return false
}

func (t *channelTable) deriveMembers(record *measurement.Batch, expiry time.Duration, peerCount int) (members pairs.Set) {
	history := record.Channel
	if history == nil {
		return nil
	}
	previous := t.latest[history.Slot.Channel]
	idleSince := clock.GetLater(history.RelayedUntil, previous.releasedAt)
	if isOnFilledChannel(record) {
		idleSince = clock.GetLater(idleSince, history.Pair.SeededUntil)
	}
	canRelay := func(peer peerIndex) bool {
		_, isLacking := slices.BinarySearch(history.Lacking, peer)
		idleTime := findLongestIdleTime(peer, history.Renewals, idleSince, record.ReleasedAt)
		hasExpired := !history.RelayedUntil.IsZero() && idleTime > expiry
		return (previous.members == nil || previous.members.Contains(peer)) && !isLacking && !hasExpired
	}
	if hiddenPeer := peerIndex(peerCount); expiry > 0 && history.Slot.ReleaseSequence > 0 && !canRelay(hiddenPeer) {
		members = selectPeers(peerCount, canRelay)
	}
	t.latest[history.Slot.Channel] = channelState{members, record.ReleasedAt}
	return members
}

// findLongestIdleTime returns the longest period between start and end in which no renewal can have reached peer.
func findLongestIdleTime(peer peerIndex, renewals []measurement.Renewal, start, end time.Time) (longest time.Duration) {
	for index := range renewals {
		if renewal := &renewals[index]; renewal.StartedAt.Before(end) && renewal.Peers.Contains(peer) {
			longest, start = max(longest, renewal.StartedAt.Sub(start)), clock.GetLater(start, renewal.EndedAt)
		}
	}
	return max(longest, end.Sub(start))
}

func selectPeers(peerCount int, predicate func(peerIndex) bool) pairs.Set {
	selected := pairs.NewSet(peerCount)
	for peer := range peerIndex(peerCount) {
		if predicate(peer) {
			selected.Add(peer)
		}
	}
	return selected
}
