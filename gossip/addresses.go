package gossip

import "slices"

// HasSameAddresses reports whether both entries list the same addresses, in any order.
func (e DirectoryEntry) HasSameAddresses(other DirectoryEntry) bool {
	if len(e.AlternateAddresses)+len(other.AlternateAddresses) == 0 {
		return e.Address == other.Address
	}
	return slices.Equal(e.listSortedAddresses(), other.listSortedAddresses())
}

func (e DirectoryEntry) listSortedAddresses() []string {
	addresses := append([]string{e.Address}, e.AlternateAddresses...)
	slices.Sort(addresses)
	return addresses
}
