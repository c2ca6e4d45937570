package calibrate

import (
	"slices"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

// The truncation test finds the flood limit of peers that no prober reaches. The caller gossips a
// frame of the whole budget, and such a peer relays only the prefix that it has accepted.

const (
	// truncationFrameCount is one less than the number of seconds with drops that close a link.
	truncationFrameCount = 2
	// relayLimitLifetime is how long later sweeps keep a limit, because a single test can miss a rare one.
	relayLimitLifetime = 7 * 24 * time.Hour
	// grantCooldown is how long after its grant a frame can count toward a ban.
	grantCooldown = timing.GrantLifetime + floodCooldown
)

// TruncationState is the saved part of the truncation test.
type TruncationState struct {
	// Frames holds the batch of each released frame, and then zeros.
	Frames [truncationFrameCount]measurement.BatchID
	// IsObserved is true once the probers have received most echoes of one frame of the whole budget.
	IsObserved bool
	// Until CooldownUntil the frames can count toward a ban, so they stand for those of a later sweep too.
	CooldownUntil time.Time
	// TestedBudget is the budget at the latest frame. PeerID names a tested peer, and so the network.
	TestedBudget int
	PeerID       string
	// IsInherited is true while Frames are an earlier sweep's, and not known to cover this one.
	IsInherited bool
	// RelayLimit is the length of the shortest truncated echo, or 0. A sweep that starts after RelayLimitUntil discards it.
	RelayLimit      int
	RelayLimitUntil time.Time
	// QuietAt is when the hits of the latest batch with layers have left the flood windows.
	QuietAt time.Time
}

// startSweep returns the state with which a new sweep starts.
func (s TruncationState) startSweep(now time.Time) TruncationState {
	if now.After(s.CooldownUntil) {
		s.Frames, s.IsObserved = [truncationFrameCount]measurement.BatchID{}, false
	}
	if s.IsInherited = s.Frames[0] != 0; now.After(s.RelayLimitUntil) && !s.IsInherited {
		s.RelayLimit = 0
	}
	if s.QuietAt.Sub(now) > floodCooldown { // the wall clocks have stepped back
		s.QuietAt = now.Add(floodCooldown)
	}
	if s.CooldownUntil.Sub(now) > grantCooldown {
		s.CooldownUntil = now.Add(grantCooldown)
	}
	return s
}

// reviewInheritedFrames takes over the frames of an earlier sweep if they have tested this budget
// on this network. Otherwise the test starts again once they no longer count toward a ban.
func (c *Calibrator) reviewInheritedFrames() {
	test := &c.state.Truncation
	hasLostResults := !test.IsObserved && c.CountMissingFrames() == 0 && c.GetBudget() > c.config.MinBudget
	switch {
	case !test.IsInherited || !c.events.latest.Ready:
	case c.getTime().After(test.CooldownUntil):
		test.Frames, test.IsObserved, test.IsInherited = [truncationFrameCount]measurement.BatchID{}, false, false
	case test.TestedBudget >= c.GetBudget() && !hasLostResults:
		test.IsInherited = !slices.ContainsFunc(c.entries, func(e *entry) bool { return c.getID(e.Peer) == test.PeerID })
	}
}

// HasInheritedFrames reports whether the frames of an earlier sweep keep this one from testing its budget.
func (c *Calibrator) HasInheritedFrames() bool { return c.state.Truncation.IsInherited }

// CountMissingFrames returns the number of truncation frames that must still precede the first batch.
func (c *Calibrator) CountMissingFrames() int {
	if index := slices.Index(c.state.Truncation.Frames[:], 0); index >= 0 && !c.config.Sweep.Settings.Receipts {
		return truncationFrameCount - index
	}
	return 0
}

// CanReleaseFrame reports whether the budget fits every tested peer, and no hit of an earlier sweep is expected.
func (c *Calibrator) CanReleaseFrame() bool {
	return c.events.latest.Ready && c.CanSendMessages() && !c.HasInheritedFrames() && c.getTime().After(c.state.Truncation.QuietAt)
}

// RecordLayers notes that a marker can be relayed at the given time.
func (c *Calibrator) RecordLayers(at time.Time) {
	c.state.Truncation.QuietAt = at.Add(c.config.Sweep.Settings.AbsenceHorizon + gossip.FloodWindow)
	c.saveState()
}

// RecordFrame saves the intent to inject the truncation frame of batch, at its origins or at further peers.
func (c *Calibrator) RecordFrame(batch measurement.BatchID, now time.Time) {
	test := &c.state.Truncation
	if index := slices.Index(test.Frames[:], 0); index >= 0 && !slices.Contains(test.Frames[:], batch) {
		test.Frames[index] = batch
	}
	if index := slices.IndexFunc(c.entries, func(e *entry) bool { return e.stage == stageTested }); index >= 0 {
		test.PeerID = c.getID(c.entries[index].Peer)
	}
	test.CooldownUntil, test.TestedBudget = now.Add(grantCooldown), c.GetBudget()
	c.saveState()
}

// RecordTruncation lowers the budget to the length of an echo that is shorter than its frame.
func (c *Calibrator) RecordTruncation(echoLength int) {
	if test := &c.state.Truncation; test.RelayLimit == 0 || echoLength < test.RelayLimit {
		if test.RelayLimit, test.RelayLimitUntil = echoLength, c.getTime(); echoLength >= c.config.MinBudget { // a refusal must not outlast its cause
			test.RelayLimitUntil = test.RelayLimitUntil.Add(relayLimitLifetime)
		}
		c.saveState()
	}
}

// EndFrame notes that the frame of batch, which has frameLength messages, has spread. If outages have hidden the echoes of
// all frames of the whole budget, the sweep keeps the observed length or the lowest budget: a further frame could close links.
func (c *Calibrator) EndFrame(batch measurement.BatchID, frameLength int, isObserved bool) {
	test, observedLength := &c.state.Truncation, 0
	if isObserved {
		observedLength = frameLength
	}
	test.IsObserved = test.IsObserved || observedLength >= c.GetBudget()
	if !test.IsObserved && test.RelayLimit == 0 && batch == test.Frames[truncationFrameCount-1] {
		test.RelayLimit, test.RelayLimitUntil = max(c.config.MinBudget, observedLength), c.getTime()
	}
	c.saveState()
}

func (c *Calibrator) checkRelayLimit() {
	if limit := c.state.Truncation.RelayLimit; limit > 0 && limit < c.config.MinBudget {
		c.refuseSweep(RefusalFloodLimit, "a peer that no prober reaches relayed only %d messages of one frame, and a sweep needs %d", limit, c.config.MinBudget)
	}
}
