package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// validateResult returns an error unless result is the next of the snapshot's sweep, and passes validateLists.
func (v *Verifier) validateResult(result *measurement.Result) error {
	if err := v.validateBatch(result.Batch); err != nil {
		return err
	}
	return validateLists(result, len(v.peers))
}

// validateLists returns an error unless result has exactly the observations with which its
// batch was closed, and has no index out of range for a roster of peerCount peers.
func validateLists(result *measurement.Result, peerCount int) error {
	batch := result.Batch
	switch {
	case batch.PeerCount < 0 || batch.PeerCount > peerCount:
		return fmt.Errorf("it has %d peers, but the roster has %d", batch.PeerCount, peerCount)
	case len(batch.Layers) > measurement.MaxLayerCount:
		return fmt.Errorf("it has %d layers, but the limit is %d", len(batch.Layers), measurement.MaxLayerCount)
	}
	for index := range batch.Layers {
		if err := validateLayer(&batch.Layers[index], peerCount); err != nil {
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
		if err := observation.Validate(batch); err != nil {
			return err
		}
	}
	return cmp.Or(validateHorizons(result, peerCount), validateResponses(result))
}

func validateHorizons(result *measurement.Result, peerCount int) error {
	for _, record := range listHorizonRecords(result) {
		if len(record.Held) != len(record.Peers) {
			return fmt.Errorf("its horizon record of batch %d has %d peers and %d masks", record.Batch, len(record.Peers), len(record.Held))
		}
		if err := validatePeerRange(record.Peers, peerCount); err != nil {
			return err
		}
	}
	return nil
}

func validateResponses(result *measurement.Result) error {
	if result.Summary == nil {
		return nil
	}
	for _, stated := range result.Summary.Responses {
		if stated.Peer < 0 || int(stated.Peer) >= result.Batch.PeerCount {
			return fmt.Errorf("its summary names peer index %d, but the batch has %d peers", stated.Peer, result.Batch.PeerCount)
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
	default:
		return v.validatePeerIndexes(batch.Unconfirmed)
	}
}

func validateLayer(roles *measurement.Layer, peerCount int) error {
	members := slices.Concat(roles.Sources, roles.Sinks)
	if err := validatePeerRange(members, peerCount); err != nil {
		return err
	}
	if pairs.NewSet(peerCount, members...).Count() != len(members) {
		return errors.New("a peer has two roles")
	}
	if len(roles.SourceLevels) > len(roles.Sources) || len(roles.SinkLevels) > len(roles.Sinks) {
		return errors.New("it has more levels than peers")
	}
	return nil
}

func (v *Verifier) validatePeerIndexes(lists ...[]measurement.PeerIndex) error {
	return validatePeerRange(slices.Concat(lists...), len(v.peers))
}

func validatePeerRange(peers []measurement.PeerIndex, peerCount int) error {
	for _, peer := range peers {
		if peer < 0 || int(peer) >= peerCount {
			return fmt.Errorf("peer index %d is outside the roster of %d peers", peer, peerCount)
		}
	}
	return nil
}
