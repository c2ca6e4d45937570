// Package memory is the store of a leader that runs in a simulation or a test.
package memory

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// store implements leader.Store. It is not safe for concurrent use.
type store struct {
	state  map[string][]byte
	sweeps []measurement.Sweep
	// events and observations are those of the latest sweep.
	events       []measurement.Event
	observations map[measurement.ObservationID]*measurement.Observation
	latest       *snapshot.Snapshot
}

// NewStore returns an empty store that keeps one sweep's events and one snapshot in memory.
func NewStore() *store { //nolint:revive // callers use it as a leader.Store
	return &store{state: map[string][]byte{}, observations: map[measurement.ObservationID]*measurement.Observation{}, latest: &snapshot.Snapshot{}}
}

func (s *store) LoadState(context.Context) (map[string][]byte, error) {
	return maps.Clone(s.state), nil
}

func (s *store) SaveState(_ context.Context, changes map[string][]byte) error {
	for key, value := range changes {
		if s.state[key] = value; value == nil {
			delete(s.state, key)
		}
	}
	return nil
}

func (s *store) CreateSweep(_ context.Context, record measurement.Sweep) (measurement.Sweep, error) {
	record.ID = measurement.SweepID(len(s.sweeps) + 1)
	s.sweeps, s.events = append(s.sweeps, record), nil
	clear(s.observations)
	return record, nil
}

func (s *store) UpdateSweep(_ context.Context, record measurement.Sweep) error {
	s.sweeps[record.ID-1] = record
	return nil
}

func (s *store) ListSweeps(context.Context) ([]measurement.Sweep, error) {
	return slices.Clone(s.sweeps), nil
}

func (s *store) GetLatestSweep(context.Context) (measurement.Sweep, error) {
	if len(s.sweeps) == 0 {
		return measurement.Sweep{}, nil
	}
	return s.sweeps[len(s.sweeps)-1], nil
}

// IsSchedulePaused reports false, because the store has no backups.
func (*store) IsSchedulePaused(context.Context) (bool, error) { return false, nil }

// Prune has nothing to delete, because CreateSweep discards the data of earlier sweeps.
func (*store) Prune(context.Context, measurement.SweepID, time.Time) error { return nil }

func (s *store) AppendEvent(_ context.Context, _ measurement.SweepID, event measurement.Event) error {
	s.events = append(s.events, event)
	return nil
}

func (s *store) ReadEvents(_ context.Context, _ measurement.SweepID, skippedCount int) iter.Seq2[measurement.Event, error] {
	return func(yield func(measurement.Event, error) bool) {
		slices.Values(s.events[skippedCount:])(func(event measurement.Event) bool { return yield(event, nil) })
	}
}

func (s *store) SaveObservation(_ context.Context, observation *measurement.Observation) (measurement.ObservationID, error) {
	s.observations[observation.ID()] = observation
	return observation.ID(), nil
}

func (s *store) FindObservation(_ context.Context, id measurement.ObservationID) (*measurement.Observation, error) {
	return s.observations[id], nil
}

func (s *store) Publish(ctx context.Context, record measurement.Sweep, content *snapshot.Snapshot) (snapshot.Manifest, error) {
	content.Number, record.Snapshot = s.latest.Number+1, s.latest.Number+1
	s.latest, s.sweeps[record.ID-1] = content, record
	return s.GetLatestManifest(ctx)
}

func (s *store) GetLatestManifest(context.Context) (snapshot.Manifest, error) {
	return snapshot.NewManifest(s.latest, 0, [32]byte{}), nil
}

func (s *store) ListManifests(ctx context.Context) ([]snapshot.Manifest, error) {
	manifest, err := s.GetLatestManifest(ctx)
	return []snapshot.Manifest{manifest}, err
}

// ListWithdrawnManifests returns none, because the store has no withdrawals.
func (*store) ListWithdrawnManifests(context.Context) ([]snapshot.Manifest, error) { return nil, nil }

func (s *store) LoadSnapshot(context.Context, uint64) (*snapshot.Snapshot, error) {
	return s.latest, nil
}
