package verify

import (
	"errors"
	"time"

	"gossipmap/internal/measurement"
)

// applyAlarm discards all results as evidence, because a peer that keeps channels may have relayed in any of them.
func (v *Verifier) applyAlarm() error {
	if !v.settings.Canaries {
		return errors.New("it is an alarm, but canaries is false")
	}
	if v.rules.keepsBaselines {
		v.addBaseline()
	}
	v.batches, v.instant, v.channels.hasAlarm = nil, time.Time{}, true
	v.channels.fills, v.channels.controlStarts, v.controlBatches = map[uint64]observedFill{}, map[uint64]measurement.BatchID{}, nil
	for _, pair := range v.channels.pairs {
		pair.controlBatches = nil
	}
	for peer := range v.peers {
		state := &v.peers[peer]
		state.passes, state.missingSince, state.hasAnswered = nil, time.Time{}, state.calibration != nil
	}
	return nil
}

// getExpiry returns the longest channel expiry among the peers that can relay a marker of record,
// or 0 if it is unknown. Where channels must be reused, no expiry is assumed of hidden peers. One
// that did not accept the second seed lacks it, or holds the fill, which no marker replaces.
func (v *Verifier) getExpiry(record *measurement.Batch) time.Duration {
	history := record.Channel
	switch {
	case v.rules.usesPairs:
		return v.getPairExpiry(record)
	case !v.channels.hasAlarm && !v.settings.ReusedChannels:
		return v.channels.expiry
	case history == nil || history.Fill == nil || !coversSequences(history.Fill, record):
		return 0
	case v.channels.latest[history.Slot.Channel].members != nil || v.channels.expiry == 0:
		return v.channels.expiry
	}
	// With a longer expiry, a peer ignored the second seed or still held the fill.
	return max(v.channels.expiry, history.RelayedUntil.Sub(history.Fill.ReleasedAt)-ignoreDuration)
}
