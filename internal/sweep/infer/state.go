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
	"gossipmap/internal/sweep/carrier"
	"gossipmap/internal/sweep/pairs"
)

// State is what a sweep has learned. A query updates the caches of the History that it is
// given, so queries may be concurrent only if their histories differ.
type State struct {
	*carrier.Peers
	settings measurement.Settings
	tracker  *carrier.Tracker
	peers    []peerPairs
	table    pairs.Table
	// rediscovery is nil until StartRediscovery, and again once the instant changes. rediscoverySince is zero unless StartRediscoverySince made it.
	rediscovery      *pairs.Table
	rediscoverySince time.Time
	// firstFilledAt is the Pair.FilledAt of the first batch on a pair, or zero.
	firstFilledAt time.Time
	// stagedPasses holds the passes on control channels that no echo has shown.
	stagedPasses map[*History][]trial
	// failedPairs holds the histories with a failed run. openPairCount counts the open ones.
	failedPairs   map[*History]struct{}
	openPairCount int
	changes       changeLog
	// batches holds the applied results, and layers their layers. A position in batches is a batch number.
	batches             []*batch
	layers              []*layer
	exclusiveBatchCount int
	// pending holds the last batches, and unconfirmedPeers the union of their decidedPeers.
	pending          []*pendingBatch
	unconfirmedPeers pairs.Set
	hasLostHorizon   bool
	// exclusionError describes the first relay of an exclusive batch by a peer that is no member.
	exclusionError error
	closureError   error
	// linkSeconds is the sum of the times from each trial to the next trial or verdict of its pair.
	linkSeconds float64
	// isRelaySuspected is true if a detection awaits only the horizon of its evidence.
	isRelayDetected, isRelaySuspected bool
	controlRound                      int
	instant, now                      time.Time
	// generation counts the events that can change the status of every pair.
	generation   int32
	cacheVersion int
}

// peerPairs indexes the pairs of one peer.
type peerPairs struct {
	// histories holds the pairs that have one, in ascending order of partner.
	histories     []historyEntry
	openPairCount int
	// starSources holds the source of each marker that the peer held together with another peer.
	starSources []measurement.PeerIndex
	// undecided caches selectUndecided.
	undecided *ruleCache[pairs.Set]
	// requested holds the absent partners that requestAbsence has had.
	requested sparseSet
	// hasFailedRun is true if a pair of the peer has ever had one.
	hasFailedRun bool
}

// NewState returns the state of a sweep before its first event.
func NewState(settings measurement.Settings) *State {
	tracker := &carrier.Tracker{UsesPairs: settings.ExclusiveChannels && settings.ReusedChannels}
	return &State{Peers: &tracker.Peers, tracker: tracker, settings: settings, failedPairs: map[*History]struct{}{}, stagedPasses: map[*History][]trial{}}
}

// Apply adds the next event. It rejects a malformed event and then changes nothing. A
// result that reveals a hidden relay withdraws the instant.
func (s *State) Apply(event measurement.Event) error {
	switch {
	case event.Roster != nil:
		return s.applyRosterChange(event.Roster)
	case event.Result != nil:
		return s.applyResult(event.Result)
	case event.Calibration != nil:
		return s.applyCalibration(event.Calibration)
	case event.Instant == nil:
		return errors.New("event has no roster change, result, calibration or instant")
	case event.Instant.Before(s.instant):
		return fmt.Errorf("instant %s follows instant %s", event.Instant.UTC(), s.instant.UTC())
	}
	s.setInstant(*event.Instant)
	return nil
}

func (s *State) discardCaches() { s.cacheVersion++ }

func (s *State) applyRosterChange(change *measurement.RosterChange) error {
	if err := checkPeerIndexes(len(s.peers), change.Left, change.Returned); err != nil {
		return fmt.Errorf("roster change at %s: %w", change.At.UTC(), err)
	}
	s.tracker.ApplyRosterChange(change)
	s.discardCaches()
	for _, table := range s.listTables() {
		table.Grow(s.GetPeerCount())
	}
	for range change.Joined {
		s.peers = append(s.peers, peerPairs{undecided: &ruleCache[pairs.Set]{}})
	}
	s.addUnseenPeers()
	s.advanceTime(change.At)
	return nil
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
	s.tracker.ApplyCalibration(calibration)
	s.addUnseenPeers()
	s.advanceTime(calibration.At)
	return nil
}

func (s *State) setInstant(instant time.Time) {
	s.instant = instant
	s.StopRediscovery()
	s.generation++
	s.advanceTime(instant)
}

// AddHint makes an undecided pair a candidate link for the planner. It is not evidence.
func (s *State) AddHint(a, b measurement.PeerIndex) {
	if s.getState(a, b) == pairs.Undecided {
		s.table.SetState(a, b, pairs.Candidate)
	}
}

// Hints iterates over the hints that have had neither a trial nor an absence verdict.
func (s *State) Hints() iter.Seq[measurement.Probe] {
	return func(yield func(measurement.Probe) bool) {
		if s.openPairCount == s.table.GetCandidateCount() {
			return
		}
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

// GetBatchCount returns the number of applied results.
func (s *State) GetBatchCount() int { return len(s.batches) }

// GetExclusiveBatchCount returns the number of applied results of exclusive batches.
func (s *State) GetExclusiveBatchCount() int { return s.exclusiveBatchCount }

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
