package snapshot

const (
	shortExpiryAssumption  = "hidden peers expire channels"
	shortNoRelayAssumption = "no hidden peer relays"
)

// ExpiryAssumption is what a map with exclusive channels, but without reused ones, relies on.
const ExpiryAssumption = shortExpiryAssumption + " as reachable ones do; without reused channels, one that keeps them can appear as a link"

// NoRelayAssumption is what a map with no exclusive channels, cut layers or receipts relies on.
const NoRelayAssumption = shortNoRelayAssumption + " between mapped peers; without exclusive channels, a path through one can appear as a link"

// GetAssumption returns ExpiryAssumption or NoRelayAssumption if one applies to s, and otherwise the empty string.
func (s *Snapshot) GetAssumption() string {
	switch {
	case s.Settings.ExclusiveChannels && !s.Settings.ReusedChannels:
		return ExpiryAssumption
	case !s.Settings.ExclusiveChannels && !s.Settings.Receipts && !s.Settings.CutLayers:
		return NoRelayAssumption
	}
	return ""
}

// ShortenAssumption converts a result of GetAssumption to the form for a cell of a table.
func ShortenAssumption(assumption string) string {
	switch assumption {
	case ExpiryAssumption:
		return shortExpiryAssumption
	case NoRelayAssumption:
		return shortNoRelayAssumption
	}
	return assumption
}
