package calibrate

import (
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/clock"
)

// keysPerEpoch is the number of keys that one leader has for each peer and channel.
const keysPerEpoch = 64

// State is what must be saved before exchanges are sent. It outlives the sweep.
type State struct {
	Sweep measurement.SweepID
	// Epoch counts the leaders of Sweep, and Generation its identity channels, both from 1.
	Epoch, Generation int
	// FloodSentAt is the time of the latest flood frame, and FloodIntentAt that of the latest
	// without a result. Each is zero if there is none.
	FloodSentAt, FloodIntentAt time.Time
	// OpenFrames holds an openFrame, in big-endian order, for each flood frame without a result.
	OpenFrames string
	// FramesAbsentAt is a time, from the sweep's start, at which none of those frames had arrived.
	FramesAbsentAt time.Duration
	// ContinuousSince is the time, from the sweep's start, of its latest ClockDiscontinuity, or 0.
	ContinuousSince time.Duration `cbor:",omitempty"`
	// SurvivedAge is an idle time after which all sentinels of the expiry test held their channel.
	SurvivedAge time.Duration
	// CooldownUntil delays flood frames, because those of an earlier sweep have unknown results.
	CooldownUntil time.Time
	// MaxBudget is the lowest budget in the settings of a leader of Sweep. Its tests cover no higher one.
	MaxBudget int
	// LowestLimit is the lowest flood limit that a drop has shown, or 0. DropAt is the latest drop.
	LowestLimit int
	DropAt      time.Time
	// PresencePeriod is that of the latest presence message.
	PresencePeriod int64
	// IsRestored is true from a restore until no frame that the backup lacks can count toward a ban.
	IsRestored bool
	Truncation TruncationState
}

// continueWith returns the state with which a new leader, or a new sweep, starts.
func (s State) continueWith(sweep measurement.SweepID, now time.Time) State {
	if s.Sweep == sweep {
		s.Epoch++
		return s
	}
	next := State{Sweep: sweep, Epoch: 1, PresencePeriod: s.PresencePeriod, IsRestored: s.IsRestored, Truncation: s.Truncation.startSweep(now)}
	// The limit bounds the wait if the wall clocks have stepped back.
	remaining := clock.GetLater(s.CooldownUntil, s.FloodIntentAt.Add(floodCooldown)).Sub(now)
	if remaining > 0 {
		next.CooldownUntil = now.Add(min(remaining, floodCooldown))
	}
	if now.Sub(s.DropAt) < floodCooldown {
		next.LowestLimit, next.DropAt = s.LowestLimit, s.DropAt
	}
	return next
}

// getUnusedKey returns a key index that no earlier leader, and no other attempt below keysPerEpoch, has used.
func (s State) getUnusedKey(attempt int) int { return s.Epoch*keysPerEpoch + attempt%keysPerEpoch }
