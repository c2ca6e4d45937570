package verify

import (
	"errors"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// validateResult returns an error unless result is the next of the snapshot's sweep, has
// exactly the observations with which its batch was closed, and has no index out of range.
func (v *Verifier) validateResult(result *measurement.Result) error {
	batch := result.Batch
	if err := v.validateBatch(batch); err != nil {
		return err
	}
	for index := range batch.Layers {
		if err := v.validateLayer(&batch.Layers[index]); err != nil {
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
		if err := errors.Join(observation.Validate(batch), v.validateHorizons(observation)); err != nil {
			return err
		}
	}
	return nil
}

func (v *Verifier) validateHorizons(observation *measurement.Observation) error {
	for _, record := range observation.Horizons {
		if len(record.Held) != len(record.Peers) {
			return fmt.Errorf("its horizon record of batch %d has %d peers and %d masks", record.Batch, len(record.Peers), len(record.Held))
		}
		if err := v.validatePeerIndexes(record.Peers); err != nil {
			return err
		}
	}
	return nil
}

func (v *Verifier) validateBatch(batch *measurement.Batch) error {
	switch {
	case batch.Sweep != v.sweep:
		return fmt.Errorf("it belongs to sweep %d, not to sweep %d", batch.Sweep, v.sweep)
	case len(v.batches) > 0 && batch.ID <= v.batches[len(v.batches)-1].id:
		return fmt.Errorf("it follows batch %d", v.batches[len(v.batches)-1].id)
	case len(batch.HorizonBatches) > 0 && v.settings.AbsenceHorizon <= 0:
		return errors.New("it has horizon queries, but absence_horizon_ns is 0")
	case batch.Channel != nil && !slices.IsSortedFunc(batch.Channel.Renewals, func(a, b measurement.Renewal) int { return a.StartedAt.Compare(b.StartedAt) }):
		return errors.New("the renewals of its channel are not in order")
	case batch.PeerCount < 0 || batch.PeerCount > len(v.peers):
		return fmt.Errorf("it has %d peers, but the roster has %d", batch.PeerCount, len(v.peers))
	case len(batch.Layers) > measurement.MaxLayerCount:
		return fmt.Errorf("it has %d layers, but the limit is %d", len(batch.Layers), measurement.MaxLayerCount)
	default:
		return v.validatePeerIndexes(batch.Unconfirmed)
	}
}

func (v *Verifier) validateLayer(roles *measurement.Layer) error {
	members := slices.Concat(roles.Sources, roles.Sinks)
	if err := v.validatePeerIndexes(members); err != nil {
		return err
	}
	if pairs.NewSet(len(v.peers), members...).Count() != len(members) {
		return errors.New("a peer has two roles")
	}
	if len(roles.SourceLevels) > len(roles.Sources) || len(roles.SinkLevels) > len(roles.Sinks) {
		return errors.New("it has more levels than peers")
	}
	return nil
}

func (v *Verifier) validatePeerIndexes(lists ...[]measurement.PeerIndex) error {
	for _, peer := range slices.Concat(lists...) {
		if peer < 0 || int(peer) >= len(v.peers) {
			return fmt.Errorf("peer index %d is outside the roster of %d peers", peer, len(v.peers))
		}
	}
	return nil
}
