package verify

import (
	"errors"

	"gossipmap/internal/measurement"
)

// checkDefenses requires that the settings state each defense against hidden relays that record uses. The
// settings come from the map under test, and select the rules for its links.
func (v *Verifier) checkDefenses(record *measurement.Batch) error {
	switch {
	case record.Receipts != nil && !v.settings.Receipts:
		return errors.New("it has a receipt layer, but receipts is false")
	case record.Members != nil && record.Channel != nil && !v.settings.ExclusiveChannels:
		return errors.New("it is exclusive, but exclusive_channels is false")
	default:
		return nil
	}
}
