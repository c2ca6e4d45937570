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
	// detourLength is the number of slow links that a path around the hidden peers is assumed to have at most.
	detourLength = 3
)

// TruncationState is the saved part of the truncation test.
type TruncationState struct {
	// Frames holds the batch of each released frame, and then zeros.
	Frames [truncationFrameCount]measurement.BatchID
	// IsObserved is true once the probers have received most echoes of one frame of the whole budget.
	IsObserved bool
	// IsTruncated is true once an echo has lowered the budget, and IsExtended once the extended test of Frames is complete.
	IsTruncated bool `cbor:",omitempty"`
	IsExtended  bool `cbor:",omitempty"`
	// PenaltyUntil is when the drops of the latest of Frames no longer count toward a ban, if that frame has spread.
	PenaltyUntil time.Time `cbor:",omitzero"`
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
	// AssumedLimit is the budget after an interrupted minimum limit test, or 0. A sweep that inherits no frames discards it.
	AssumedLimit int `cbor:",omitempty"`
	// UntestedLimit is the lowest RelayLimit of at most Config.MinBudget since the latest minimum limit test, or 0.
	// ShortEchoOrigins holds the ids of the latest origins whose frames had a short echo, and then empty strings. Neither expires.
	UntestedLimit    int                             `cbor:",omitempty"`
	ShortEchoOrigins [maxShortEchoOriginCount]string `cbor:",omitzero"`
	// QuietAt is when the hits of the latest batch with layers have left the flood windows.
	QuietAt time.Time
}

func (s *TruncationState) resetFrames() {
	s.Frames = [truncationFrameCount]measurement.BatchID{}
	s.IsObserved, s.IsTruncated, s.IsExtended, s.IsInherited, s.PenaltyUntil = false, false, false, false, time.Time{}
}

// startSweep returns the state with which a new sweep starts.
func (s TruncationState) startSweep(now time.Time) TruncationState {
	if now.After(s.CooldownUntil) {
		s.resetFrames()
	}
	if s.IsInherited = s.Frames[0] != 0; now.After(s.RelayLimitUntil) && !s.IsInherited {
		s.RelayLimit = 0
	}
	if !s.IsInherited {
		s.AssumedLimit = 0
	}
	if s.QuietAt.Sub(now) > floodCooldown { // the wall clocks have stepped back
		s.QuietAt = now.Add(floodCooldown)
	}
	for _, at := range []*time.Time{&s.CooldownUntil, &s.PenaltyUntil} {
		if at.Sub(now) > grantCooldown {
			*at = now.Add(grantCooldown)
		}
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
		test.resetFrames()
	case test.TestedBudget >= c.GetBudget() && !hasLostResults && !c.lacksGapFrames():
		test.IsInherited = !slices.ContainsFunc(c.entries, func(e *entry) bool { return c.getID(e.Peer) == test.PeerID })
	}
}

// lacksGapFrames reports whether the inherited frames need further gap frames, which only their own sweep can send.
func (c *Calibrator) lacksGapFrames() bool {
	if c.IsTestExtended() {
		return c.CountMissingFrames() == 0 && !c.state.Truncation.IsExtended
	}
	return c.CountMissingFrames() > 0 && c.HasTruncatedFrame()
}

// IsTestExtended reports whether the sweep runs the extended test. Reused channels take far longer than that test.
func (c *Calibrator) IsTestExtended() bool {
	return c.config.Sweep.Settings.ReusedChannels || c.NeedsMinLimitTest()
}

// RepeatLastFrame makes the last truncation frame count as missing. Its penalty period continues.
func (c *Calibrator) RepeatLastFrame() {
	c.state.Truncation.Frames[truncationFrameCount-1] = 0
	c.saveState()
}

// RecordExtendedTest saves that all gap frames of the extended test have spread.
func (c *Calibrator) RecordExtendedTest() {
	c.state.Truncation.IsExtended = true
	c.saveState()
}

// HasTruncatedFrame reports whether an echo of the current test has lowered the budget.
func (c *Calibrator) HasTruncatedFrame() bool { return c.state.Truncation.IsTruncated }

// HasRecentFrame reports whether the drops of a further frame could share a penalty period with those of the previous one.
func (c *Calibrator) HasRecentFrame() bool {
	return c.getTime().Before(c.state.Truncation.PenaltyUntil)
}

// GetDetourTime returns how long after the last echo of a truncated frame its remaining messages can spread.
func (c *Calibrator) GetDetourTime() time.Duration {
	return min(detourLength*c.config.Sweep.Settings.MaxLinkDelay, c.config.Sweep.Settings.AbsenceHorizon)
}

// extendPenalty notes that a reachable peer can relay the frame of batch at relayedAt. It ignores a gap frame.
func (c *Calibrator) extendPenalty(batch measurement.BatchID, relayedAt time.Time) {
	if test := &c.state.Truncation; batch != 0 && slices.Contains(test.Frames[:], batch) {
		test.PenaltyUntil = relayedAt.Add(c.GetDetourTime() + floodCooldown + gossip.FloodWindow)
	}
}

// HasInheritedFrames reports whether the frames of an earlier sweep keep this one from testing its budget.
func (c *Calibrator) HasInheritedFrames() bool { return c.state.Truncation.IsInherited }

// CountMissingFrames returns the number of truncation frames that must still precede the first batch.
func (c *Calibrator) CountMissingFrames() int {
	if index := slices.Index(c.state.Truncation.Frames[:], 0); index >= 0 {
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
	c.extendPenalty(batch, now)
	c.saveState()
}

// RecordTruncation lowers the budget to the length of an echo that is shorter than its frame.
func (c *Calibrator) RecordTruncation(echoLength int) {
	if test := &c.state.Truncation; test.RelayLimit == 0 || echoLength < test.RelayLimit {
		test.IsTruncated = true
		if test.RelayLimit, test.RelayLimitUntil = echoLength, c.getTime(); echoLength >= c.config.MinBudget { // a refusal must not outlast its cause
			test.RelayLimitUntil = test.RelayLimitUntil.Add(relayLimitLifetime)
		}
		c.requireMinLimitTest()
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
		c.requireMinLimitTest()
	}
	c.extendPenalty(batch, c.getTime())
	c.saveState()
}

func (c *Calibrator) checkRelayLimit() {
	if limit := c.state.Truncation.RelayLimit; limit > 0 && limit < c.config.MinBudget {
		c.refuseSweep(RefusalFloodLimit, "a peer that no prober reaches relayed only %d messages of one frame, and a sweep needs %d", limit, c.config.MinBudget)
	}
}
