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
	var value []byte
	// The ID of an observation that is evidence stays in use after the retention period.
	if _, err = w.archive.findReducedObservation(id); err == nil {
		err = replica.ErrConflict
	} else if errors.Is(err, ErrNotFound) {
		value, err = w.prepareValue(ctx, makeSweepPrefix(prefixPart, observation.Sweep), content)
	}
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
	if errors.Is(err, ErrNotFound) { // it is pruned
		return ErrObservationConflict
	}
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

// GetObservation returns a whole saved observation.
func (a *Archive) GetObservation(ctx context.Context, id measurement.ObservationID) (*measurement.Observation, error) {
	key, err := makeObservationKey(id)
	if err != nil {
		return nil, err
	}
	observation, err := getImmutableRecord[*measurement.Observation](ctx, a, key)
	return observation, annotateError(err, "observation %q", id)
}

// GetKeptObservation is GetObservation, but returns the reduced observation in a map's evidence once the whole one is pruned.
func (a *Archive) GetKeptObservation(ctx context.Context, id measurement.ObservationID) (*measurement.Observation, error) {
	key, err := makeObservationKey(id)
	if err != nil {
		return nil, err
	}
	observation, err := a.findLocalObservation(key, id)
	if errors.Is(err, ErrNotFound) {
		if err = a.node.AwaitReadIndex(ctx); err == nil {
			observation, err = a.findLocalObservation(key, id)
		}
	}
	return observation, annotateError(err, "observation %q", id)
}

func (a *Archive) findLocalObservation(key string, id measurement.ObservationID) (*measurement.Observation, error) {
	whole, err := getLocalRecord[*measurement.Observation](a, key)
	if !errors.Is(err, ErrNotFound) {
		return whole, err
	}
	reduced, err := a.findReducedObservation(id)
	if err != nil {
		return nil, err
	}
	whole, err = getLocalRecord[*measurement.Observation](a, key) // this member may have applied both since the first read
	if errors.Is(err, ErrNotFound) {
		return reduced, nil
	}
	return whole, err
}
