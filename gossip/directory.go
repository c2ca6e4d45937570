package gossip

import "reflect"

// DirectoryEntry describes one id of the directory.
type DirectoryEntry struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	Region  string `json:"region"`
	// AlternateAddresses are the other addresses that the directory lists for ID.
	AlternateAddresses []string `json:"alternate_addresses,omitempty"`
	// Attributes are the entry's other fields. The mapper copies them to the snapshot.
	Attributes map[string]string `json:"attributes,omitempty"`
}

// SelectAddress returns the entry to dial after failureCount failed attempts.
// Consecutive attempts cycle through all addresses.
func (e DirectoryEntry) SelectAddress(failureCount int) DirectoryEntry {
	selected := DirectoryEntry{ID: e.ID, Address: e.Address, Region: e.Region}
	if index := failureCount % (1 + len(e.AlternateAddresses)); index > 0 {
		selected.Address = e.AlternateAddresses[index-1]
	}
	return selected
}

// Directory is the JSON document that a directory URL serves.
type Directory struct {
	Peers []DirectoryEntry `json:"peers"`
}

// Equal reports whether all fields of the two entries are equal.
func (e DirectoryEntry) Equal(other DirectoryEntry) bool { return reflect.DeepEqual(e, other) }
