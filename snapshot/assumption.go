package snapshot

const shortExpiryAssumption = "hidden peers expire channels"

// ExpiryAssumption is what a map with exclusive channels, but without reused ones, relies on.
const ExpiryAssumption = shortExpiryAssumption + " as reachable ones do; without reused channels, one that keeps them can appear as a link"

// GetAssumption returns ExpiryAssumption if it applies to s, and otherwise the empty string.
func (s *Snapshot) GetAssumption() string {
	if s.Settings.ExclusiveChannels && !s.Settings.ReusedChannels {
		return ExpiryAssumption
	}
	return ""
}

// ShortenAssumption converts a result of GetAssumption to the form for a cell of a table.
func ShortenAssumption(assumption string) string {
	if assumption == ExpiryAssumption {
		return shortExpiryAssumption
	}
	return assumption
}
