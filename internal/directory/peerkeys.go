package directory

import "gossipmap/gossip"

// PinPeerKeys returns entries without the addresses of other peers than the one that each id has in
// known, or else at its first address. It omits an entry without a remaining address.
// getPeerKey is that of protocol.Capabilities, and may be nil.
func PinPeerKeys(entries, known []gossip.DirectoryEntry, getPeerKey func(address string) string) []gossip.DirectoryEntry {
	if getPeerKey == nil {
		return entries
	}
	keys := make(map[string]string, len(known))
	for _, entry := range known {
		keys[entry.ID] = getPeerKey(entry.Address)
	}
	var pinned []gossip.DirectoryEntry
	for _, entry := range entries {
		key, isKnown := keys[entry.ID]
		if !isKnown {
			key = getPeerKey(entry.Address)
		}
		peer := listedPeer{id: entry.ID}
		for index := range 1 + len(entry.AlternateAddresses) {
			if address := entry.SelectAddress(index).Address; getPeerKey(address) == key {
				peer.addresses, peer.descriptions = append(peer.addresses, address), append(peer.descriptions, entry.GetDescription(index))
			}
		}
		if len(peer.addresses) > 0 {
			pinned = append(pinned, peer.mergeDescriptions())
		}
	}
	return pinned
}
