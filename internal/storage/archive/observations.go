package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"gossipmap/internal/measurement"
	"gossipmap/internal/platform/codec"
	"gossipmap/internal/storage/replica"
)

// ErrObservationConflict means that a different observation is saved under the same ID.
var ErrObservationConflict = errors.New("a different observation is saved under this ID")

// SaveObservation stores observation under its ID, and is idempotent. It returns
// ErrObservationConflict, and changes nothing, if that ID has different content.
func (w *Writer) SaveObservation(ctx context.Context, observation *measurement.Observation) error {
	return w.saveObservationAs(ctx, observation.ID(), observation)
}

// SaveConflictingObservation stores an observation after ErrObservationConflict, and is
// idempotent. It returns the first of ID~2, ID~3, ... that is free or has this content.
// No prober name contains "~", so no batch cites such an ID.
func (w *Writer) SaveConflictingObservation(ctx context.Context, observation *measurement.Observation) (measurement.ObservationID, error) {
	for suffix := 2; ; suffix++ {
		id := measurement.ObservationID(fmt.Sprintf("%s~%d", observation.ID(), suffix))
		if err := w.saveObservationAs(ctx, id, observation); !errors.Is(err, ErrObservationConflict) {
			return id, err
		}
	}
}

func (w *Writer) saveObservationAs(ctx context.Context, id measurement.ObservationID, observation *measurement.Observation) error {
	key, err := makeObservationKey(id)
	if err != nil {
		return err
	}
	content, err := codec.Marshal(observation)
	if err != nil {
		return err
	}
	value, err := w.prepareValue(ctx, observation.Sweep, content)
	if err == nil {
		err = w.commitTransaction(ctx, new(replica.Transaction).Require(key, nil).Put(key, value))
	}
	if errors.Is(err, replica.ErrConflict) {
		err = w.archive.compareObservation(key, observation)
	}
	return annotateError(err, "save observation %q", id)
}

// compareObservation returns ErrObservationConflict unless key holds observation. It
// encodes the stored record again, because an earlier release may have written it.
func (a *Archive) compareObservation(key string, observation *measurement.Observation) error {
	stored, err := getLocalRecord[*measurement.Observation](a, key)
	if err != nil {
		return err
	}
	storedContent, err := codec.Marshal(stored)
	if err != nil {
		return err
	}
	content, err := codec.Marshal(observation)
	if err == nil && !bytes.Equal(content, storedContent) {
		return ErrObservationConflict
	}
	return err
}

// GetObservation returns a saved observation.
func (a *Archive) GetObservation(ctx context.Context, id measurement.ObservationID) (*measurement.Observation, error) {
	key, err := makeObservationKey(id)
	if err != nil {
		return nil, err
	}
	observation, err := getImmutableRecord[*measurement.Observation](ctx, a, key)
	return observation, annotateError(err, "observation %q", id)
}
