package verify

import (
	"errors"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
	"gossipmap/snapshot"
)

// validateResult returns an error unless result is the next of the snapshot's sweep, has
// exactly the observations with which its batch was closed, and has no index out of range.
func (c *checker) validateResult(result *measurement.Result) error {
	batch := result.Batch
	if err := c.validateBatch(batch); err != nil {
		return err
	}
	for index := range batch.Layers {
		if err := c.validateLayer(&batch.Layers[index]); err != nil {
			return fmt.Errorf("layer %d: %w", index, err)
		}
	}
	if len(result.Observations) != len(batch.Observations) {
		return fmt.Errorf("it lists %d observations, but has %d", len(batch.Observations), len(result.Observations))
	}
	for index, observation := range result.Observations {
		if observation == nil || observation.ID() != batch.Observations[index] {
			return fmt.Errorf("it lacks its observation %q", batch.Observations[index])
		}
		if err := errors.Join(observation.Validate(batch), c.validateHorizons(observation)); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) validateHorizons(observation *measurement.Observation) error {
	for _, record := range observation.Horizons {
		if len(record.Held) != len(record.Peers) {
			return fmt.Errorf("its horizon record of batch %d has %d peers and %d masks", record.Batch, len(record.Peers), len(record.Held))
		}
		if err := c.validatePeerIndexes(record.Peers); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) validateBatch(batch *measurement.Batch) error {
	window, releasedAt, checkedAt := c.published.Window, snapshot.NewTime(batch.ReleasedAt), snapshot.NewTime(batch.CheckedAt)
	switch {
	case batch.Sweep != c.published.Sweep:
		return fmt.Errorf("it belongs to sweep %d, not to sweep %d", batch.Sweep, c.published.Sweep)
	case c.lastBatch != nil && batch.ID <= c.lastBatch.ID:
		return fmt.Errorf("it follows batch %d", c.lastBatch.ID)
	case !slices.IsSorted([]snapshot.Time{window.Start, releasedAt, checkedAt, window.End}):
		return fmt.Errorf("its release at %s and its check at %s are not in order within the window %+v", releasedAt, checkedAt, window)
	case batch.PeerCount < 0 || batch.PeerCount > len(c.peers):
		return fmt.Errorf("it has %d peers, but the roster has %d", batch.PeerCount, len(c.peers))
	case len(batch.Layers) > measurement.MaxLayerCount:
		return fmt.Errorf("it has %d layers, but the limit is %d", len(batch.Layers), measurement.MaxLayerCount)
	default:
		return c.validatePeerIndexes(batch.Unconfirmed)
	}
}

func (c *checker) validateLayer(roles *measurement.Layer) error {
	members := slices.Concat(roles.Sources, roles.Sinks)
	if err := c.validatePeerIndexes(members); err != nil {
		return err
	}
	if pairs.NewSet(len(c.peers), members...).Count() != len(members) {
		return errors.New("a peer has two roles")
	}
	if len(roles.SourceLevels) > len(roles.Sources) || len(roles.SinkLevels) > len(roles.Sinks) {
		return errors.New("it has more levels than peers")
	}
	return nil
}

func (c *checker) validatePeerIndexes(lists ...[]measurement.PeerIndex) error {
	for _, peer := range slices.Concat(lists...) {
		if peer < 0 || int(peer) >= len(c.peers) {
			return fmt.Errorf("peer index %d is outside the roster of %d peers", peer, len(c.peers))
		}
	}
	return nil
}
