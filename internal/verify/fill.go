package verify

import (
	"errors"
	"slices"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/pairs"
)

// observedFill is what the result of a fill shows.
type observedFill struct {
	measurement.Fill
	id measurement.BatchID
	// peers have relayed every sequence, so each of their hidden neighbors has got the fill.
	peers pairs.Set
}

// applyFill records which peers have relayed a fill.
func (v *Verifier) applyFill(result *measurement.Result) error {
	record := result.Batch
	if record.Channel == nil || record.Channel.Slot.ReleaseSequence != 0 ||
		slices.ContainsFunc(record.Layers, func(roles measurement.Layer) bool { return len(roles.Sources)+len(roles.Sinks) > 0 }) {
		return errors.New("it is a fill, but does not start a channel with blockers alone")
	}
	if !v.channels.hasAlarm { // a keeper that has joined since can have carried the probes of the baseline too
		return errors.New("it is a fill, but no baseline precedes it")
	}
	responses, allLayers := indexResponses(result, len(v.peers)), measurement.LayerMask(uint64(1)<<len(record.Layers)-1)
	v.channels.fills[record.Channel.Slot.Channel] = observedFill{
		id:    record.ID,
		Fill:  measurement.Fill{SequenceCount: 1 + uint32(len(record.Layers)), ReleasedAt: record.ReleasedAt},
		peers: selectPeers(len(v.peers), func(peer peerIndex) bool { return responses[peer].held|responses[peer].echoed == allLayers }),
	}
	return nil
}

// coversSequences reports whether fill has every sequence of record, which must have a Channel.
func coversSequences(fill *measurement.Fill, record *measurement.Batch) bool {
	return int(record.Channel.Slot.ReleaseSequence)+len(record.Layers) < int(fill.SequenceCount)
}

// findFilledPeers returns the peers that have relayed the fill that record states. It returns
// false if the rules require no such evidence of record.
func (v *Verifier) findFilledPeers(record *measurement.Batch) (peers pairs.Set, isRequired bool) {
	if !v.rules.observesFills || record.Channel == nil || record.Channel.Fill == nil {
		return nil, false
	}
	observed := v.channels.fills[record.Channel.Slot.Channel]
	if !coversSequences(&observed.Fill, record) || record.Channel.Fill.ReleasedAt.After(observed.ReleasedAt) {
		return nil, true
	}
	return observed.peers, true
}
