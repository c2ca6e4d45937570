package gossip

import (
	"cmp"
	"maps"
	"reflect"
)

// DirectoryEntry describes one id of the directory.
type DirectoryEntry struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	Region  string `json:"region"`
	// AlternateAddresses are the other addresses that the directory lists for ID.
	AlternateAddresses []string `json:"alternate_addresses,omitempty"`
	// Attributes are the entry's other fields. The mapper copies them to the snapshot.
	Attributes map[string]string `json:"attributes,omitempty"`
	// AlternateDescriptions is parallel to AlternateAddresses, or nil if Region and Attributes
	// apply to all addresses.
	AlternateDescriptions []PeerDescription `json:"alternate_descriptions,omitempty"`
}

// PeerDescription is what the directory states about a peer, besides its id and addresses.
type PeerDescription struct {
	Region     string            `json:"region"`
	Attributes map[string]string `json:"attributes,omitempty"`
}

// Equal reports whether both have the same region and attributes.
func (d PeerDescription) Equal(other PeerDescription) bool {
	return d.Region == other.Region && maps.Equal(d.Attributes, other.Attributes)
}

// AddDefaults returns a copy of d in which each missing value is that of defaults.
func (d PeerDescription) AddDefaults(defaults PeerDescription) PeerDescription {
	if len(defaults.Attributes) > 0 {
		merged := maps.Clone(defaults.Attributes)
		maps.Copy(merged, d.Attributes)
		d.Attributes = merged
	}
	d.Region = cmp.Or(d.Region, defaults.Region)
	return d
}

// GetDescription returns the description of an address. addressIndex is 0 for Address, and
// counts AlternateAddresses from 1.
func (e DirectoryEntry) GetDescription(addressIndex int) PeerDescription {
	if addressIndex > 0 && addressIndex <= len(e.AlternateDescriptions) {
		return e.AlternateDescriptions[addressIndex-1]
	}
	return PeerDescription{Region: e.Region, Attributes: e.Attributes}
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
	// IsOptedOut, unless nil, reports whether the opt-out list names id or has removed it. It also takes an address.
	IsOptedOut func(id string) bool `json:"-"`
	// OptedOut holds the entries that the opt-out list has removed.
	OptedOut []DirectoryEntry `json:"-"`
	// UnmatchedOptOuts holds the entries of the opt-out list that match no entry of the directory.
	UnmatchedOptOuts []string `json:"-"`
}

// DirectoryOmissions counts what the reader of a directory has left out.
type DirectoryOmissions struct {
	// SkippedCount is the number of invalid entries, and SkipReason describes the first.
	SkippedCount int    `json:"skipped_count"`
	SkipReason   string `json:"skip_reason,omitempty"`
	// MergedCount is the number of entries with the id of an earlier one.
	MergedCount int `json:"merged_count"`
	// OptOutCount is the number of ids that the opt-out list has removed.
	OptOutCount int `json:"opt_out_count"`
	// DroppedAttributeCount is the number of attributes beyond the limit of size.
	DroppedAttributeCount int `json:"dropped_attribute_count"`
	// AddressAttributes names the attributes that are omitted because they contain addresses.
	AddressAttributes []string `json:"address_attributes,omitempty"`
}

// Equal reports whether all fields of o and other are equal.
func (o DirectoryOmissions) Equal(other DirectoryOmissions) bool { return reflect.DeepEqual(o, other) }

// Equal reports whether all fields of the two entries are equal.
func (e DirectoryEntry) Equal(other DirectoryEntry) bool { return reflect.DeepEqual(e, other) }
