// Package state collects the changes of the leader's working state, which a successor
// needs to keep the message budget.
package state

import (
	"fmt"
	"maps"
	"slices"

	"gossipmap/internal/platform/codec"
	"gossipmap/internal/platform/parallel"
)

// The keys and key prefixes. Each contains the version of its format.
const (
	CountersKey        = "execute/v1/counters"
	DrainedPrefix      = "coordinator/v1/drained/"
	ProberPrefix       = "leader/v1/prober/"
	PreparationKey     = "leader/v1/preparation"
	RetentionKey       = "leader/v1/retention"
	CalibrationKey     = "calibrate/v1/state"
	SweepKey           = "execute/v2/sweep"
	ClockKey           = "execute/v4/clock"
	PoolKey            = "execute/v3/pool"
	ChannelPrefix      = "execute/v3/channel/"
	CanaryKey          = "execute/v4/canary"
	CanaryRolesKey     = "execute/v4/canary-roles"
	CanaryLeaksKey     = "execute/v4/canary-leaks"
	FloodTestKey       = "execute/v5/flood-test"
	GossipKey          = "execute/v5/gossip"
	PairsKey           = "execute/v5/pairs"
	IgnoreKey          = "execute/v5/ignore"
	ScheduleKey        = "execute/v5/standing-schedule"
	StandingPeriodsKey = "execute/v5/standing-periods"
	StandingPrefix     = "execute/v5/standing-grant/"
	BatchPrefix        = "execute/v2/batch/"
	PlanPrefix         = "execute/v2/plan/"
	GrantPrefix        = "execute/v2/grant/"
	// SuspensionKey holds the last scheduled sweep before the schedule was off or paused. No slot after it counts as missed.
	SuspensionKey = "leader/v1/suspension"
	// FinishedSweepKey holds the latest sweep for which protocol.Preparer.FinishSweep has succeeded.
	FinishedSweepKey = "leader/v1/finished-sweep"
)

const valuesPerTask = 8

// MakeKey returns a key that sorts by id.
func MakeKey[T ~uint64](prefix string, id T) string { return fmt.Sprintf("%s%020d", prefix, id) }

// Changes maps keys to the values to save. A nil value deletes its key, and a []byte is
// saved as it is. Other values are encoded only by TakeEncoded.
type Changes map[string]any

// TakeEncoded returns the changes in the form of leader.Store.SaveState, and clears them.
func (c Changes) TakeEncoded() (map[string][]byte, error) {
	keys := slices.Collect(maps.Keys(c))
	values, errs := make([][]byte, len(keys)), make([]error, len(keys))
	parallel.ProcessRanges(len(keys), valuesPerTask, func(start, end int) { // the event loop waits, and grants have a write for each peer
		for index := start; index < end; index++ {
			switch value := c[keys[index]].(type) {
			case nil:
			case []byte:
				values[index] = value
			default:
				values[index], errs[index] = codec.Marshal(value)
			}
		}
	})
	encoded := make(map[string][]byte, len(keys))
	for index, key := range keys {
		if errs[index] != nil {
			return nil, fmt.Errorf("encode state %q: %w", key, errs[index])
		}
		encoded[key] = values[index]
	}
	clear(c)
	return encoded, nil
}

// DecodeValue leaves target unchanged if saved lacks key.
func DecodeValue(saved map[string][]byte, key string, target any) error {
	if data := saved[key]; data != nil {
		if err := codec.Unmarshal(data, target); err != nil {
			return fmt.Errorf("decode state %q: %w", key, err)
		}
	}
	return nil
}
