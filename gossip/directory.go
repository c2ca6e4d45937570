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
