package calibrate

import (
	"cmp"
	"slices"

	"gossipmap/internal/measurement"
)

// A relay limit of Config.MinBudget can conceal a lower one, and a lower one can outlast the refusal
// that it has caused. Either requires the minimum limit test, in this sweep or in the next.

// maxShortEchoOriginCount limits the origins that the saved state keeps for that test.
const maxShortEchoOriginCount = 4

// requireMinLimitTest runs when RelayLimit has fallen.
func (c *Calibrator) requireMinLimitTest() {
	if test := &c.state.Truncation; test.RelayLimit <= c.config.MinBudget {
		test.UntestedLimit, test.IsExtended = min(test.RelayLimit, cmp.Or(test.UntestedLimit, maxBudget)), false
	}
}

// NeedsMinLimitTest reports whether batches must wait for gap frames that look for a limit below Config.MinBudget.
func (c *Calibrator) NeedsMinLimitTest() bool {
	return c.state.Truncation.UntestedLimit != 0
}

// HasFoundUnusableLimit reports whether a limit below Config.MinBudget is the reason for NeedsMinLimitTest.
func (c *Calibrator) HasFoundUnusableLimit() bool {
	return c.NeedsMinLimitTest() && c.state.Truncation.UntestedLimit < c.config.MinBudget
}

// AssumeMinLimit lowers the budget to Config.MinBudget for this sweep and for those that inherit its frames.
func (c *Calibrator) AssumeMinLimit() {
	c.state.Truncation.AssumedLimit = c.config.MinBudget
	c.saveState()
}

// EndMinLimitTest saves that the gap frames have shown no limit below Config.MinBudget.
func (c *Calibrator) EndMinLimitTest() {
	c.state.Truncation.UntestedLimit = 0
	clear(c.state.Truncation.ShortEchoOrigins[:])
	c.saveState()
}

// RecordShortEchoOrigin saves that a frame from origin has had a short echo.
func (c *Calibrator) RecordShortEchoOrigin(origin measurement.PeerIndex) {
	ids, id := c.state.Truncation.ShortEchoOrigins[:], c.getID(origin)
	shiftedCount := slices.Index(ids, id)
	if shiftedCount < 0 {
		shiftedCount = len(ids) - 1
	}
	copy(ids[1:], ids[:shiftedCount])
	ids[0] = id
	c.saveState()
}

// ListShortEchoOrigins returns the saved origins that are in the roster, latest first, or nil unless NeedsMinLimitTest.
func (c *Calibrator) ListShortEchoOrigins() (origins []measurement.PeerIndex) {
	if !c.NeedsMinLimitTest() {
		return nil
	}
	for _, id := range c.state.Truncation.ShortEchoOrigins {
		if index := slices.IndexFunc(c.entries, func(e *entry) bool { return c.getID(e.Peer) == id }); index >= 0 {
			origins = append(origins, c.entries[index].Peer)
		}
	}
	return origins
}
