package snapshot

import "fmt"

// HiddenPeer is a peer that no prober reached, inferred from what it relayed. The mapper chooses its ID.
type HiddenPeer struct {
	ID    string       `json:"id"`
	Links []HiddenLink `json:"links"`
}

// HiddenLink is an inferred link of a HiddenPeer.
type HiddenLink struct {
	// Peer is the ID of the other end, which is a Peer or another HiddenPeer. A link between two hidden peers is listed once.
	Peer     string     `json:"peer"`
	Delay    Delay      `json:"delay_ms"`
	Evidence []Evidence `json:"evidence"`
}

// validateHiddenPeers adds the hidden peers to indexes, and their links to linked.
func (s *Snapshot) validateHiddenPeers(indexes map[string]int32, linked map[[2]int32]struct{}) error {
	for i, hidden := range s.HiddenPeers {
		_, exists := indexes[hidden.ID]
		if exists || hidden.ID == "" {
			return fmt.Errorf("snapshot hidden_peers[%d]: id %q is empty or duplicated", i, hidden.ID)
		}
		indexes[hidden.ID] = int32(len(indexes))
	}
	for i, hidden := range s.HiddenPeers {
		for j, link := range hidden.Links {
			_, err := validateLink(&Link{A: hidden.ID, B: link.Peer, Delay: link.Delay}, indexes, linked)
			if err != nil {
				return fmt.Errorf("snapshot hidden_peers[%d].links[%d] (%q, %q): %w", i, j, hidden.ID, link.Peer, err)
			}
		}
	}
	return nil
}
