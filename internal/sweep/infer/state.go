// Package infer derives absences, candidate links and proofs from the events of
// a sweep. It performs no I/O and has no clock. docs/method.md states its rules.
//
// Every conclusion is a function of the applied events alone. It depends neither
// on hints nor on when it was first requested, so a replay reproduces it.
package infer

import (
	"errors"
	"fmt"
	"iter"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// State is what a sweep has learned. The zero value is the state before the first
// event. Queries update caches, so no method is safe for concurrent use.
type State struct {
	// RequiresExclusiveProof is Settings.ExclusiveChannels. It is set before the first event.
	RequiresExclusiveProof bool

	roster measurement.Roster
	peers  []peerState
	table  pairs.Table
	// batches holds the applied results. A position in it is a batch number.
	batches             []*batch
	exclusiveBatchCount int
	// members is that of the latest exclusive batch, or nil.
	members *measurement.Membership
	// exclusionError describes the first relay of an exclusive batch by a peer that is no member.
	exclusionError               error
	instant                      time.Time
	now                          time.Time
	isInstantAfterExclusiveBatch bool
	// generation counts the events that could void earlier proofs.
	generation  int32
	proofBuffer []Proof
}

// Apply adds the next event. It rejects a malformed event and then changes nothing.
func (s *State) Apply(event measurement.Event) error {
	switch {
	case event.Roster != nil:
		return s.applyRosterChange(event.Roster)
	case event.Result != nil:
		return s.applyResult(event.Result)
	case event.Instant == nil:
		return errors.New("event has no roster change, result or instant")
	case event.Instant.Before(s.instant):
		return fmt.Errorf("instant %s follows instant %s", event.Instant.UTC(), s.instant.UTC())
	}
	s.instant, s.isInstantAfterExclusiveBatch = *event.Instant, s.exclusiveBatchCount > 0
	s.generation++
	s.advanceTime(s.instant)
	return nil
}

// WithdrawOpenInstant discards the instant if all exclusive batches follow it. The next
// instant event replaces it, also in a replay that does not repeat this call.
func (s *State) WithdrawOpenInstant() (isWithdrawn bool) {
	if s.exclusiveBatchCount == 0 || s.HasExclusiveFirstPhase() {
		return false
	}
	s.instant = time.Time{}
	s.generation++
	return true
}

// AddHint makes an undecided pair a candidate link for the planner. It is not evidence.
func (s *State) AddHint(a, b measurement.PeerIndex) {
	if s.table.GetState(a, b) == pairs.Undecided {
		s.table.SetState(a, b, pairs.Candidate)
	}
}

// Hints iterates over the hints that have had neither a trial nor an absence verdict.
func (s *State) Hints() iter.Seq[measurement.Probe] {
	return func(yield func(measurement.Probe) bool) {
		for peer := range measurement.PeerIndex(len(s.peers)) {
			for _, neighbor := range s.table.GetNeighbors(peer) {
				if neighbor > peer && !s.isOpen(peer, neighbor) && !yield(measurement.Probe{Source: peer, Sink: neighbor}) {
					return
				}
			}
		}
	}
}

// GetTable returns the state of all pairs. The caller must not modify it.
func (s *State) GetTable() *pairs.Table { return &s.table }

// GetRoster returns the roster. The caller must not modify it.
func (s *State) GetRoster() *measurement.Roster { return &s.roster }

// GetPeerCount returns the length of the roster.
func (s *State) GetPeerCount() int { return len(s.peers) }

// GetBatchCount returns the number of applied results.
func (s *State) GetBatchCount() int { return len(s.batches) }

// GetExclusiveBatchCount returns the number of applied results of exclusive batches.
func (s *State) GetExclusiveBatchCount() int { return s.exclusiveBatchCount }

// CheckExclusion returns an error if a peer that is no member has relayed an exclusive
// batch. Hidden relays may then have done so too.
func (s *State) CheckExclusion() error { return s.exclusionError }

// HasExclusiveFirstPhase reports whether an exclusive batch precedes the instant, or will.
func (s *State) HasExclusiveFirstPhase() bool {
	return s.exclusiveBatchCount > 0 && (!s.HasInstant() || s.isInstantAfterExclusiveBatch)
}

// HasInstant reports whether the instant is committed.
func (s *State) HasInstant() bool { return !s.instant.IsZero() }

// GetInstant returns the instant, or the zero time before it is committed.
func (s *State) GetInstant() time.Time { return s.instant }

// GetTime returns the latest time in any applied event.
func (s *State) GetTime() time.Time { return s.now }

func (s *State) advanceTime(at time.Time) {
	if at.After(s.now) {
		s.now = at
	}
}

// checkPeerIndexes returns an error if a list has an index outside [0, peerCount).
func checkPeerIndexes(peerCount int, lists ...[]measurement.PeerIndex) error {
	for _, list := range lists {
		for _, peer := range list {
			if peer < 0 || int(peer) >= peerCount {
				return fmt.Errorf("peer index %d is outside the roster of %d peers", peer, peerCount)
			}
		}
	}
	return nil
}
