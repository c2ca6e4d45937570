package gossip

// DirectoryEntry describes one reachable peer.
type DirectoryEntry struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	Region  string `json:"region"`
}

// Directory is the JSON document that a directory URL serves.
type Directory struct {
	Peers []DirectoryEntry `json:"peers"`
}

// Equal reports whether all fields of the two entries are equal.
func (e DirectoryEntry) Equal(other DirectoryEntry) bool { return e == other }
