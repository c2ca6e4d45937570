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
	Peers     []DirectoryEntry   `json:"peers"`
	Omissions DirectoryOmissions `json:"-"`
}

// DirectoryOmissions counts what the reader of a directory has left out.
type DirectoryOmissions struct {
	// SkippedCount is the number of invalid entries, and SkipReason describes the first.
	SkippedCount int    `json:"skipped_count"`
	SkipReason   string `json:"skip_reason,omitempty"`
	// OptOutCount is the number of ids that the opt-out list has removed.
	OptOutCount int `json:"opt_out_count"`
	// DroppedAttributeCount is the number of attributes beyond the limits of size or count.
	DroppedAttributeCount int `json:"dropped_attribute_count"`
}

// Equal reports whether all fields of the two entries are equal.
func (e DirectoryEntry) Equal(other DirectoryEntry) bool { return reflect.DeepEqual(e, other) }
