package coordinator

import (
	"runtime/debug"

	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// From largeRosterSize peers the pair table dominates the heap. It has no pointers, so
// frequent collections are cheap.
const (
	largeRosterSize      = 30_000
	largeRosterGCPercent = 35
)

// gcTuningEngine adapts the garbage collector to the size of the sweep, on a leader and on a follower.
type gcTuningEngine struct{ leader.Engine }

func newEngine(record measurement.Sweep, previous *snapshot.Snapshot, seed uint64) (leader.Engine, error) {
	engine, err := leader.NewSweepEngine(record, previous, seed)
	if err != nil {
		return nil, err
	}
	return gcTuningEngine{engine}, nil
}

func (e gcTuningEngine) Apply(event measurement.Event) {
	if event.Roster != nil && len(event.Roster.Joined) > largeRosterSize || event.Result != nil && event.Result.Batch.PeerCount > largeRosterSize {
		debug.SetGCPercent(largeRosterGCPercent)
	}
	e.Engine.Apply(event)
}
