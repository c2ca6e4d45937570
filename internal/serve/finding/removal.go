package finding

// Connectivity describes a graph before or after a removal.
type Connectivity struct {
	Components Components  `json:"components"`
	Broadcast  []Broadcast `json:"broadcast"`
}

// WhatIf is the result of removing a selection of peers.
type WhatIf struct {
	Basis
	SourceCount      int `json:"source_count"`
	RemovedPeerCount int `json:"removed_peer_count"`
	// The next two are the peers whose mapped links no longer reach the largest remaining part of
	// their component. Undecided pairs may still connect those of the second list.
	DisconnectedPeers         []string     `json:"disconnected_peers"`
	PossiblyDisconnectedPeers []string     `json:"possibly_disconnected_peers"`
	Before                    Connectivity `json:"before"`
	After                     Connectivity `json:"after"`
}

// Ranking is the result of removing, for each value of an attribute, the peers that have it.
type Ranking struct {
	Basis
	Attribute   string `json:"attribute"`
	SourceCount int    `json:"source_count"`
	// UnlabelledPeerCount counts the analyzed peers without the attribute.
	UnlabelledPeerCount int          `json:"unlabelled_peer_count"`
	Before              Connectivity `json:"before"`
	// Values is in descending order of RemovedPeerCount plus CountAll.
	Values []Damage `json:"values"`
}

// Disconnection holds the lengths of the two lists of a WhatIf.
type Disconnection struct {
	DisconnectedPeerCount         int `json:"disconnected_peer_count"`
	PossiblyDisconnectedPeerCount int `json:"possibly_disconnected_peer_count"`
}

// CountAll returns the number of peers that the removal disconnects in the map.
func (d Disconnection) CountAll() int {
	return d.DisconnectedPeerCount + d.PossiblyDisconnectedPeerCount
}

// Damage is the result of removing the peers that have Value.
type Damage struct {
	Value            string `json:"value"`
	RemovedPeerCount int    `json:"removed_peer_count"`
	Disconnection
	LargestSize int `json:"largest_size"`
	// Broadcast is nil after the first timedValueCount values.
	Broadcast []Broadcast `json:"broadcast,omitempty"`
}

// Cut holds one smallest set of links, and one of other peers, whose removal separates two
// groups. Of several smallest sets, each is the nearest to the first group.
type Cut struct {
	Basis
	FromPeerCount int `json:"from_peer_count"`
	ToPeerCount   int `json:"to_peer_count"`
	// DirectLinkCount counts the links between the groups.
	DirectLinkCount int         `json:"direct_link_count"`
	Links           [][2]string `json:"links"`
	// Peers is nil if DirectLinkCount is positive: then no set of other peers separates the groups.
	Peers []string `json:"peers"`
}
