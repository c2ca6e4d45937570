// Package carrier answers who may have relayed a marker unseen. Tracker follows the peers
// that join, leave, stop answering or are members of a channel, and selects those for which a
// batch must account. Graph tells whether the unaccounted ones can connect two peers.
package carrier

import (
	"sort"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const (
	// silentBatchCount is the number of consecutive batches in which a peer must
	// answer two probers and echo to neither before it counts as silent.
	silentBatchCount = 3
	// silentAfterEchoBatchCount replaces it for a peer that has echoed before. It exceeds
	// the batches in flight, whose echoes are all lost if both connections are replaced.
	silentAfterEchoBatchCount = 16
)

// Condition describes how a peer responded to the latest batches.
type Condition uint8

// The conditions of a peer.
const (
	// Responsive: it answered in its latest batch, or has not been in one yet.
	Responsive Condition = iota
	// Missing: it answered nothing in its latest batch.
	Missing
	// Unreachable: it has been missing for so long that it counts as a hidden relay.
	Unreachable
	// Silent: it answers queries and relays nothing.
	Silent
	// Departed: the directory no longer lists it.
	Departed
	// Excluded: it is an alias, or no calibration has shown that it replaces a version.
	Excluded
)

type peerState struct {
	joinedAt, leftAt time.Time
	calibration      *measurement.PeerCalibration
	hasAnswered      bool
	// lastAnswerAt is the release of the latest batch in which the peer showed anything, or firstAnswerAt.
	firstAnswerAt, lastAnswerAt time.Time
	// missedCount is the number of consecutive batches without an answer, of which
	// the first was released at missingSince.
	missedCount  int
	missingSince time.Time
	unreachable  bool
	// echolessCount is the number of batches since the last echo in which two
	// probers recorded the whole batch and received an answer.
	echolessCount int
	hasEchoed     bool
	// canShowAbsence follows from calibration, whose read would be a cache miss.
	canShowAbsence bool
	// wasExempt is true if some batch did not require the peer to be accounted for
	// although it was listed.
	wasExempt     bool
	mayBeFormerID bool
	connections   connectionHistory
}

// Peers holds the state of each roster entry.
type Peers struct {
	roster measurement.Roster
	peers  []peerState
	// members is that of the latest exclusive batch, or nil.
	members *measurement.Membership
}

// GetRoster returns the roster. The caller must not modify it.
func (p *Peers) GetRoster() *measurement.Roster { return &p.roster }

// GetPeerCount returns the length of the roster.
func (p *Peers) GetPeerCount() int { return len(p.peers) }

// CountPeersListedBy returns the length of the roster at the given time.
func (p *Peers) CountPeersListedBy(at time.Time) int {
	return sort.Search(len(p.peers), func(peer int) bool { return p.peers[peer].joinedAt.After(at) })
}

// GetCalibration returns what the latest Calibration that names peer states, or nil.
func (p *Peers) GetCalibration(peer measurement.PeerIndex) *measurement.PeerCalibration {
	return p.peers[peer].calibration
}

// IsPeer reports whether the roster entry has answered a prober, and is no alias.
func (p *Peers) IsPeer(peer measurement.PeerIndex) bool {
	return p.peers[peer].hasAnswered && !p.peers[peer].isAlias()
}

func (p *peerState) isAlias() bool { return p.calibration != nil && p.calibration.AliasOf != nil }

// CanShowAbsence reports whether a marker is known to replace the decoy of peer.
func (p *Peers) CanShowAbsence(peer measurement.PeerIndex) bool { return p.peers[peer].canShowAbsence }

// GetCondition returns the current condition of peer.
func (p *Peers) GetCondition(peer measurement.PeerIndex) Condition {
	switch state := &p.peers[peer]; {
	case !p.roster.Listed[peer]:
		return Departed
	case !p.CanShowAbsence(peer):
		return Excluded
	case state.unreachable:
		return Unreachable
	case state.echolessCount >= silentAfterEchoBatchCount, state.echolessCount >= silentBatchCount && !state.hasEchoed:
		return Silent
	case state.missedCount > 0:
		return Missing
	default:
		return Responsive
	}
}

// IsMeasurable reports whether peer is responsive, or is missing and may come back.
func (p *Peers) IsMeasurable(peer measurement.PeerIndex) bool {
	condition := p.GetCondition(peer)
	return condition == Responsive || condition == Missing
}

// HasEchoed reports whether peer, which is no alias and no former id, has ever been seen to relay.
func (p *Peers) HasEchoed(peer measurement.PeerIndex) bool {
	return p.peers[peer].hasEchoed && p.IsDistinctPeer(peer)
}

// IsDistinctPeer is IsPeer, but false for an entry whose peer may have continued under a later one.
func (p *Peers) IsDistinctPeer(peer measurement.PeerIndex) bool {
	return p.IsPeer(peer) && !p.peers[peer].mayBeFormerID
}

// IsEchoOverdue reports whether peer answered in its latest batch and did not echo.
// As a sink it would take markers without showing them.
func (p *Peers) IsEchoOverdue(peer measurement.PeerIndex) bool {
	return p.peers[peer].echolessCount > 0
}

// HasLeftBefore reports whether peer is no longer listed, and had left the directory or stopped answering by deadline.
func (p *Peers) HasLeftBefore(peer measurement.PeerIndex, deadline time.Time) bool {
	state := &p.peers[peer]
	return !p.roster.Listed[peer] && (!state.leftAt.After(deadline) || state.lastAnswerAt.Before(state.missingSince) && state.missingSince.Before(deadline))
}

// IsMember reports whether the latest exclusive batch, if there is one, included peer.
func (p *Peers) IsMember(peer measurement.PeerIndex) bool { return p.members.Contains(peer) }

// WasUnreachable reports whether any batch treated peer as a hidden relay.
func (p *Peers) WasUnreachable(peer measurement.PeerIndex) bool { return p.peers[peer].wasExempt }

// SelectPeers returns the set of peers that satisfy predicate.
func (p *Peers) SelectPeers(predicate func(measurement.PeerIndex) bool) pairs.Set {
	selected := pairs.NewSet(len(p.peers))
	for peer := range measurement.PeerIndex(len(p.peers)) {
		if predicate(peer) {
			selected.Add(peer)
		}
	}
	return selected
}
