package verify

import (
	"errors"
	"fmt"

	"gossipmap/internal/measurement"
)

// checkDefenses requires that the settings state each defense against hidden relays that record uses. The
// settings come from the map under test, and select the rules for its links.
func (v *Verifier) checkDefenses(record *measurement.Batch) error {
	switch {
	case (record.Cut != nil) != v.settings.CutLayers:
		return fmt.Errorf("its method does not match cut_layers, which is %t", v.settings.CutLayers)
	case record.Receipts != nil && !v.settings.Receipts:
		return errors.New("it has a receipt layer, but receipts is false")
	case record.Members != nil && record.Channel != nil && !v.settings.ExclusiveChannels:
		return errors.New("it is exclusive, but exclusive_channels is false")
	case getStatedPair(record) != nil && !v.requiresPairs():
		return fmt.Errorf("it is on a channel pair, but the settings, the alarms and proof_rules_version %d require none", v.version)
	case v.rules.usesPairs && (record.IsFill || record.IsControl || record.Channel != nil && record.Channel.Fill != nil):
		return fmt.Errorf("it belongs to a fill round, but proof_rules_version is %d", v.version)
	default:
		return nil
	}
}
