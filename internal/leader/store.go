package leader

import (
	"context"
	"iter"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// SweepReader is the part of a Store that a Replay reads, also on a follower.
type SweepReader interface {
	// GetLatestSweep asks a quorum. It returns the zero value if there is no sweep.
	GetLatestSweep(ctx context.Context) (measurement.Sweep, error)
	// ReadEvents yields the events after the first skippedCount.
	ReadEvents(ctx context.Context, id measurement.SweepID, skippedCount int) iter.Seq2[measurement.Event, error]
	// GetLatestManifest returns the zero value if there is no snapshot.
	GetLatestManifest(ctx context.Context) (snapshot.Manifest, error)
	LoadSnapshot(ctx context.Context, number uint64) (*snapshot.Snapshot, error)
}

// Store is the archive, as the leader of one term uses it. A write returns once it is saved.
type Store interface {
	SweepReader

	LoadState(ctx context.Context) (map[string][]byte, error)
	// SaveState is atomic. A nil value deletes its key.
	SaveState(ctx context.Context, changes map[string][]byte) error

	CreateSweep(ctx context.Context, record measurement.Sweep) (measurement.Sweep, error)
	UpdateSweep(ctx context.Context, record measurement.Sweep) error
	// ListSweeps returns, in ascending order of ID, at least the last 256 sweeps, that with the latest
	// alarm, and the last of each outcome and refusal code, both scheduled and requested.
	ListSweeps(ctx context.Context) ([]measurement.Sweep, error)
	// IsSchedulePaused reports whether no client has requested a sweep since a restore.
	IsSchedulePaused(ctx context.Context) (bool, error)
	// Prune applies the end of the retention period to the sweeps up to lastExpired that ended before the given time.
	Prune(ctx context.Context, lastExpired measurement.SweepID, before time.Time) error

	AppendEvent(ctx context.Context, id measurement.SweepID, event measurement.Event) error
	// SaveObservation returns another ID than the observation's if that has other content.
	SaveObservation(ctx context.Context, observation *measurement.Observation) (measurement.ObservationID, error)
	// FindObservation returns nil for an unknown id.
	FindObservation(ctx context.Context, id measurement.ObservationID) (*measurement.Observation, error)

	Publish(ctx context.Context, record measurement.Sweep, content *snapshot.Snapshot) (snapshot.Manifest, error)
	// ListManifests returns them in ascending order of number.
	ListManifests(ctx context.Context) ([]snapshot.Manifest, error)
	ListWithdrawnManifests(ctx context.Context) ([]snapshot.Manifest, error)
}

// DirectoryReader returns the directory, or nil if it is that of the previous call.
type DirectoryReader func(ctx context.Context) (*gossip.Directory, error)

// OptOutReadError is the error of a DirectoryReader while the opt-out list has an entry, or an invalid file can have one.
type OptOutReadError struct{ Cause error }

func (e OptOutReadError) Error() string { return e.Cause.Error() }
func (e OptOutReadError) Unwrap() error { return e.Cause }
