package infer

import (
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// recheck tracks the absences that make a star a second proof: the sink with each other
// holder, in a batch that was released after the star's check. A link between two
// holders that opened since their earlier absence would fail that test.
type recheck struct {
	// missing holds the holders without such an absence in the first layerCount layers.
	missing    []measurement.PeerIndex
	layerCount int
}

// updateRecheck returns the recheck of star, advanced over the layers that it has not read.
func (s *State) updateRecheck(star *trial) *recheck {
	if star.recheck == nil {
		star.recheck = &recheck{missing: star.listOtherHolders(), layerCount: star.layer.batch.firstLayerNumber}
	}
	r := star.recheck
	for ; len(r.missing) > 0 && r.layerCount < len(s.layers); r.layerCount++ {
		if later := s.layers[r.layerCount]; later.batch.releasedAt.After(star.layer.batch.checkedAt) {
			r.missing = later.verdicts.deletePartners(star.sink, r.missing)
		}
	}
	if len(r.missing) == 0 {
		r.missing = nil
	}
	return r
}

// isRechecked reports whether the first layerCount layers make star a second proof.
func (s *State) isRechecked(star *trial, layerCount int) bool {
	return !s.settings.StrictProofs && len(s.updateRecheck(star).missing) == 0 && star.recheck.layerCount <= layerCount
}

// CountMissingRechecks reports whether absences among usable peers can make a star of
// link its second proof, and returns the lowest number of absences that suffices.
func (s *State) CountMissingRechecks(link *History, usable pairs.Set) (count int, isPossible bool) {
	if star := s.findRecheckableStar(link, usable); star != nil {
		return len(star.recheck.missing), true
	}
	return 0, false
}

// RequestRechecks makes the pairs that CountMissingRechecks counts undecided in the table,
// so that the planner tests them again, and reports whether that is possible. It changes no
// conclusion. It must be repeated after each event, which can retract a recheck.
func (s *State) RequestRechecks(link *History, usable pairs.Set) bool {
	return s.requestRechecks(s.findRecheckableStar(link, usable))
}

// CanRecheckFirstProof reports whether absences among usable peers can make a star of link citable.
func (s *State) CanRecheckFirstProof(link *History, usable pairs.Set) bool {
	return s.findFirstStar(link, usable) != nil
}

// RequestFirstRechecks is RequestRechecks for a first proof.
func (s *State) RequestFirstRechecks(link *History, usable pairs.Set) {
	s.requestRechecks(s.findFirstStar(link, usable))
}

// CanRecheckProofs reports whether absences among usable peers can make citable both an exclusive
// proof of link before the instant and one after it that excludes relays.
func (s *State) CanRecheckProofs(link *History, usable pairs.Set) bool {
	_, isPossible := s.findMissingStars(link, usable)
	return isPossible
}

// RequestProofRechecks is RequestRechecks for the absences of CanRecheckProofs.
func (s *State) RequestProofRechecks(link *History, usable pairs.Set) {
	stars, _ := s.findMissingStars(link, usable)
	for _, star := range stars {
		s.requestRechecks(star)
	}
}

// findMissingStars returns the star that each side of the instant needs, or nil for a side that has a citable proof.
func (s *State) findMissingStars(link *History, usable pairs.Set) (stars [2]*trial, isPossible bool) {
	proofs := s.AppendExpectedProofs(make([]Proof, 0, usualProofCount), link, usable)
	if !s.HasFirstProof(proofs) {
		if stars[0] = s.findStar(link, usable, func(_ []Proof, star Proof) bool { return star.IsExclusive() && star.IsBefore(s.instant) }); stars[0] == nil {
			return stars, false
		}
	}
	if second, exists := s.FindFilledProof(proofs); exists && s.isCitable(second, len(s.layers)) {
		return stars, stars[0] != nil
	}
	stars[1] = s.findStar(link, usable, func(earlier []Proof, star Proof) bool {
		return star.IsAfter(s.instant) && s.excludesRelays(earlier, star)
	})
	return stars, stars[1] != nil
}

func (s *State) requestRechecks(star *trial) bool {
	if star == nil {
		return false
	}
	for _, holder := range star.recheck.missing {
		s.requestAbsence(star.sink, holder)
	}
	return true
}

// requestAbsence makes the pair a-b undecided in the table if it is absent.
func (s *State) requestAbsence(a, b measurement.PeerIndex) {
	if !s.rediscoverySince.IsZero() && s.rediscovery.GetState(a, b) == pairs.Absent {
		s.rediscovery.SetState(a, b, pairs.Undecided)
	}
	if s.table.GetState(a, b) == pairs.Absent {
		s.table.SetState(a, b, pairs.Undecided)
		s.peers[a].requested.add(b)
		s.peers[b].requested.add(a)
	}
}

// cancelRequest forgets a request for a pair that is no longer absent.
func (s *State) cancelRequest(a, b measurement.PeerIndex) {
	if s.peers[a].requested.contains(b) {
		s.peers[a].requested.remove(b)
		s.peers[b].requested.remove(a)
	}
}

func (s *State) findFirstStar(link *History, usable pairs.Set) *trial {
	return s.findStar(link, usable, func(_ []Proof, star Proof) bool { return s.hasRequiredChannel(star) })
}

func (s *State) findRecheckableStar(link *History, usable pairs.Set) *trial {
	return s.findStar(link, usable, func(earlier []Proof, star Proof) bool {
		_, found := s.selectFirstProof(earlier, star, len(s.layers))
		return found
	})
}

// findStar returns the eligible star of link that lacks the fewest rechecks, or nil.
func (s *State) findStar(link *History, usable pairs.Set, isEligible func(earlier []Proof, star Proof) bool) (best *trial) {
	if s.settings.StrictProofs {
		return nil
	}
	isUnusable := func(peer measurement.PeerIndex) bool { return !usable.Contains(peer) }
	proofs := s.AppendExpectedProofs(make([]Proof, 0, usualProofCount), link, usable)
	for index, star := range proofs {
		if star.IsStrict() || !isEligible(proofs[:index], star) {
			continue
		}
		missing := s.updateRecheck(star.trial).missing
		isImpossible := slices.ContainsFunc(missing, func(holder measurement.PeerIndex) bool {
			return isUnusable(holder) || isUnusable(star.Sink) || s.table.GetState(star.Sink, holder) == pairs.Candidate
		})
		if !isImpossible && (best == nil || len(missing) < len(best.recheck.missing)) {
			best = star.trial
		}
	}
	return best
}

// getState returns the state of the pair a-b without the effect of requestAbsence.
func (s *State) getState(a, b measurement.PeerIndex) pairs.State {
	state := s.table.GetState(a, b)
	if state == pairs.Undecided && s.peers[a].requested.contains(b) {
		return pairs.Absent
	}
	return state
}
