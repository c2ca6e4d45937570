package infer

import (
	"fmt"
	"time"

	"gossipmap/internal/measurement"
)

// firstAnswerTimeout is the time after its listing within which a joiner answers a prober.
// An entry that takes longer has been a hidden peer, and voids no proof of that period.
const firstAnswerTimeout = 10 * time.Second

// GetCalibration returns what the latest Calibration that names peer states, or nil.
func (s *State) GetCalibration(peer measurement.PeerIndex) *measurement.PeerCalibration {
	return s.peers[peer].calibration
}

// GetJitter returns the mean jitter of the latest Calibration, or 0.
func (s *State) GetJitter() time.Duration { return s.jitter }

// IsPeer reports whether the roster entry stands for a peer of its own: it is no alias,
// and has answered a prober. Without Settings.Calibrated every entry is assumed to.
func (s *State) IsPeer(peer measurement.PeerIndex) bool {
	state := &s.peers[peer]
	return state.hasAnswered && (state.calibration == nil || state.calibration.AliasOf == nil)
}

// CanShowAbsence reports whether a marker is known to replace the decoy of peer.
func (s *State) CanShowAbsence(peer measurement.PeerIndex) bool {
	tested := s.peers[peer].calibration
	return !s.settings.Calibrated || tested != nil && tested.AliasOf == nil && tested.Rules.ReplaceBumpPercent > 0
}

func (s *State) applyCalibration(calibration *measurement.Calibration) error {
	var named []measurement.PeerIndex
	for _, tested := range calibration.Peers {
		if named = append(named, tested.Peer); tested.AliasOf != nil {
			named = append(named, *tested.AliasOf)
		}
	}
	if err := checkPeerIndexes(len(s.peers), named); err != nil {
		return fmt.Errorf("calibration at %s: %w", calibration.At.UTC(), err)
	}
	for _, tested := range calibration.Peers {
		s.peers[tested.Peer].calibration = &tested
		s.recordAnswer(tested.Peer, calibration.At)
	}
	s.jitter = calibration.Jitter
	s.advanceTime(calibration.At)
	return nil
}

// recordAnswer makes proofs account for an entry from its first answer, and for a joiner
// also during the time that it may have relayed before that.
func (s *State) recordAnswer(peer measurement.PeerIndex, at time.Time) {
	state := &s.peers[peer]
	if state.hasAnswered {
		return
	}
	state.hasAnswered = true
	if s.IsPeer(peer) && at.Sub(state.joinedAt) <= firstAnswerTimeout {
		s.markUnaccountedSince(peer, state.joinedAt.Add(-joinLag))
	}
}
