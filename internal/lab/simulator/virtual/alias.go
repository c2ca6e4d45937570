package virtual

import "gossipmap/gossip"

// AddAlias makes the peer of entry accept connections under aliasID too. It returns the entry
// of the alias, which the directory does not list.
func (n *Network) AddAlias(entry gossip.DirectoryEntry, aliasID string) gossip.DirectoryEntry {
	n.endpoints[aliasID] = n.endpoints[entry.ID]
	entry.ID, entry.Address = aliasID, formatAddress(aliasID)
	return entry
}
