package coordinator

import (
	"context"
	"errors"
	"time"

	"gossipmap/internal/leader"
	"gossipmap/internal/measurement"
	"gossipmap/internal/storage/archive"
	"gossipmap/snapshot"
)

type store struct {
	*archive.Archive
	*archive.Writer
	countObservation func()
}

// NewStore returns the store of writer's leadership. It calls countObservation for each one that it saves.
func NewStore(reader *archive.Archive, writer *archive.Writer, countObservation func()) leader.Store {
	return store{reader, writer, countObservation}
}

func ignoreNotFound[T any](value T, err error) (T, error) {
	if errors.Is(err, archive.ErrNotFound) {
		err = nil
	}
	return value, err
}

func (s store) GetLatestSweep(ctx context.Context) (measurement.Sweep, error) {
	return ignoreNotFound(s.Archive.GetLatestSweep(ctx))
}

func (s store) ListSweeps(ctx context.Context) ([]measurement.Sweep, error) {
	return s.ListRecentSweeps(ctx)
}

func (s store) ListManifests(ctx context.Context) ([]snapshot.Manifest, error) {
	manifests, _, err := s.Archive.ListManifests(ctx, archive.Page{})
	return manifests, err
}

// Prune also extends the indexes, which is the other periodic work on the archive.
func (s store) Prune(ctx context.Context, lastExpired measurement.SweepID, before time.Time) error {
	return errors.Join(s.ExtendIndexes(ctx), s.Writer.Prune(ctx, lastExpired, before))
}

func (s store) GetLatestManifest(ctx context.Context) (snapshot.Manifest, error) {
	return ignoreNotFound(s.Archive.GetLatestManifest(ctx))
}

func (s store) FindObservation(ctx context.Context, id measurement.ObservationID) (*measurement.Observation, error) {
	return ignoreNotFound(s.GetObservation(ctx, id))
}

func (s store) LoadSnapshot(ctx context.Context, number uint64) (*snapshot.Snapshot, error) {
	document, err := s.ReadSnapshot(ctx, number)
	if err != nil {
		return nil, err
	}
	return snapshot.Decode(document)
}

func (s store) SaveObservation(ctx context.Context, observation *measurement.Observation) (measurement.ObservationID, error) {
	id, err := observation.ID(), s.Writer.SaveObservation(ctx, observation)
	if errors.Is(err, archive.ErrObservationConflict) {
		id, err = s.SaveConflictingObservation(ctx, observation)
	}
	if err == nil {
		s.countObservation()
	}
	return id, err
}
