package infer

import (
	"fmt"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

const (
	// joinLag is how long a peer may have relayed before a roster change lists it:
	// the directory's lag of 5 s and the interval between two readings.
	joinLag = 7 * time.Second
	// A listed peer is unreachable once it has answered nothing for both
	// unreachableTimeout and unreachableBatchCount batches. The count keeps a pause
	// of the whole cluster from expiring the timeout.
	unreachableTimeout    = 60 * time.Second
	unreachableBatchCount = 10
	// Open proofs account for a departed peer while under 1/departedUndecidedInverse of its pairs are undecided.
	departedUndecidedInverse = 8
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
	// missedCount is the number of consecutive batches without an answer, of which
	// the first was released at missingSince.
	missedCount  int
	missingSince time.Time
	unreachable  bool
	// echolessCount is the number of batches since the last echo in which two
	// probers recorded the whole batch and received an answer.
	echolessCount int
	hasEchoed     bool
	// wasExempt is true if some batch did not require the peer to be accounted for
	// although it was listed.
	wasExempt bool
	// histories holds the peer's pairs that have one, in ascending order of partner.
	histories     []historyEntry
	openPairCount int
	// hasFailedRun and hasRecheckRequest are true if a pair of the peer has ever had one.
	hasFailedRun, hasRecheckRequest bool
}

// GetCondition returns the current condition of peer.
func (s *State) GetCondition(peer measurement.PeerIndex) Condition {
	switch state := &s.peers[peer]; {
	case !s.roster.Listed[peer]:
		return Departed
	case !s.CanShowAbsence(peer):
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
func (s *State) IsMeasurable(peer measurement.PeerIndex) bool {
	condition := s.GetCondition(peer)
	return condition == Responsive || condition == Missing
}

// HasEchoed reports whether peer, which is no alias, has ever been seen to relay.
func (s *State) HasEchoed(peer measurement.PeerIndex) bool {
	return s.peers[peer].hasEchoed && s.IsPeer(peer)
}

// IsEchoOverdue reports whether peer answered in its latest batch and did not echo.
// As a sink it would take markers without showing them.
func (s *State) IsEchoOverdue(peer measurement.PeerIndex) bool {
	return s.peers[peer].echolessCount > 0
}

// IsMember reports whether the latest exclusive batch, if there is one, included peer.
func (s *State) IsMember(peer measurement.PeerIndex) bool { return s.members.Contains(peer) }

// WasUnreachable reports whether any batch treated peer as a hidden relay.
func (s *State) WasUnreachable(peer measurement.PeerIndex) bool { return s.peers[peer].wasExempt }

// SelectPeers returns the set of peers that satisfy predicate.
func (s *State) SelectPeers(predicate func(measurement.PeerIndex) bool) pairs.Set {
	selected := pairs.NewSet(len(s.peers))
	for peer := range measurement.PeerIndex(len(s.peers)) {
		if predicate(peer) {
			selected.Add(peer)
		}
	}
	return selected
}

func (s *State) applyRosterChange(change *measurement.RosterChange) error {
	if err := checkPeerIndexes(len(s.peers), change.Left, change.Returned); err != nil {
		return fmt.Errorf("roster change at %s: %w", change.At.UTC(), err)
	}
	s.roster.Apply(*change)
	s.table.Grow(len(s.roster.Peers))
	for range change.Joined {
		s.peers = append(s.peers, peerState{joinedAt: change.At})
		if !s.settings.Calibrated {
			s.recordAnswer(measurement.PeerIndex(len(s.peers)-1), change.At)
		}
	}
	for _, peer := range change.Left {
		s.peers[peer].leftAt = change.At
	}
	for _, peer := range change.Returned {
		s.markUnaccountedSince(peer, s.peers[peer].leftAt)
	}
	s.advanceTime(change.At)
	return nil
}

// markUnaccountedSince records that peer may have relayed in applied batches.
func (s *State) markUnaccountedSince(peer measurement.PeerIndex, since time.Time) {
	s.generation++
	for _, applied := range slices.Backward(s.batches) {
		if applied.checkedAt.Before(since) {
			return
		}
		if !applied.members.Contains(peer) {
			continue
		}
		for _, layer := range applied.layers {
			layer.addUnaccounted(peer)
		}
	}
}

// updateConditions advances the counters of the peers that the batch included.
func (s *State) updateConditions(record *measurement.Batch, responses []response) {
	for peer := range measurement.PeerIndex(record.PeerCount) {
		response := &responses[peer]
		if tested := s.peers[peer].calibration; tested != nil && tested.AliasOf != nil {
			continue
		}
		// An entry that is not calibrated yet can be an alias of a member.
		isDistinct := !s.settings.Calibrated || s.peers[peer].calibration != nil
		if response.hasEchoed && isDistinct && s.exclusionError == nil && !record.Members.Contains(peer) {
			s.exclusionError = fmt.Errorf("peer %q relayed batch %d on a channel that should have expired there; "+
				"if peers do not expire channels, set exclusive_channels to false, which waives the defense against hidden relays", s.roster.Peers[peer].ID, record.ID)
		}
		if response.hasEchoed || response.held != 0 {
			s.recordAnswer(peer, record.ReleasedAt)
		}
		if s.IsPeer(peer) {
			s.peers[peer].addResponse(record, response, s.roster.Listed[peer])
		}
	}
}

func (p *peerState) addResponse(record *measurement.Batch, response *response, isListed bool) {
	// A healthy peer ignores an exclusive batch if the channel has expired there.
	hasIgnored := record.Members != nil && response.answerCount > 0 && response.held == 0
	switch {
	case response.hasEchoed:
		p.hasEchoed, p.echolessCount = true, 0
	case response.answerCount >= 2 && !hasIgnored:
		p.echolessCount++
	}
	if response.hasEchoed || response.held != 0 || hasIgnored || !isListed {
		p.missedCount, p.unreachable = 0, false
		return
	}
	if p.missedCount == 0 {
		p.missingSince = record.ReleasedAt
	}
	p.missedCount++
	p.unreachable = p.missedCount >= unreachableBatchCount && record.ReleasedAt.Sub(p.missingSince) >= unreachableTimeout
	p.wasExempt = p.wasExempt || p.unreachable
}

// selectPresentPeers returns the peers that the batch's proofs must account for.
func (s *State) selectPresentPeers(record *measurement.Batch) pairs.Set {
	latestJoin := record.CheckedAt.Add(joinLag)
	return s.SelectPeers(func(peer measurement.PeerIndex) bool {
		state := &s.peers[peer]
		isListed := s.roster.Listed[peer] || state.leftAt.After(record.ReleasedAt)
		switch {
		case !s.IsPeer(peer):
			return false
		case record.Members != nil:
			// A member that has vanished may still relay. The sweeps of earlier releases,
			// which are not calibrated, never removed a departed peer from Members.
			return record.Members.Contains(peer) && (isListed || s.settings.Calibrated)
		case !isListed:
			// It may still relay. With many undecided pairs it would void every proof, so it then counts as a hidden peer.
			return s.settings.Calibrated && s.table.GetUndecidedCount(peer) < len(s.peers)/departedUndecidedInverse
		default:
			return !state.unreachable && (int(peer) < record.PeerCount || !state.joinedAt.After(latestJoin))
		}
	})
}
