package snapshot

import (
	"cmp"
	"fmt"
)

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

// InferenceStatus states whether a sweep has searched for hidden peers, or why not.
type InferenceStatus string

// The statuses of an Inference. Only a map with InferenceDone can have hidden peers.
const (
	InferenceDone InferenceStatus = "inferred"
	// InferenceNoRelay: no hidden peer relayed a marker during discovery.
	InferenceNoRelay InferenceStatus = "no-relay"
	// InferenceNoTime: the proofs left no idle time before the instant.
	InferenceNoTime InferenceStatus = "no-time"
	// InferenceOff: the operator has turned it off.
	InferenceOff InferenceStatus = "off"
	// InferenceOptOut: the opt-out list had an entry, and the operator has not turned it on.
	InferenceOptOut InferenceStatus = "opt-out"
	// InferenceUnsupported: the sweep had no channel pairs, or its peers announce messages.
	InferenceUnsupported InferenceStatus = "unsupported"
)

// Inference summarizes Snapshot.HiddenPeers.
type Inference struct {
	Status    InferenceStatus `json:"status"`
	PeerCount int             `json:"peer_count"`
	LinkCount int             `json:"link_count"`
	// EstimatedPrecision estimates the share of those links that are true. It is 0 without a link.
	EstimatedPrecision float64 `json:"estimated_precision"`
	// WithheldLinkCount counts the links with two passes that would lower it too far.
	WithheldLinkCount int `json:"withheld_link_count"`
	BatchCount        int `json:"batch_count"`
}

// Describe returns a sentence about i, which may be nil.
func (i *Inference) Describe() string {
	switch {
	case i == nil:
		return "none: an earlier release made this map"
	case i.Status != InferenceDone:
		return "none: " + cmp.Or(map[InferenceStatus]string{
			InferenceNoRelay:     "no hidden peer showed",
			InferenceNoTime:      "the sweep had no idle time; --hidden-peer-time gives it some",
			InferenceOff:         "turned off with --hidden-peers",
			InferenceOptOut:      "turned off, because the opt-out list is not empty",
			InferenceUnsupported: "that needs channel pairs, and peers that relay at once",
		}[i.Status], string(i.Status))
	case i.LinkCount == 0:
		return fmt.Sprintf("none after %d batches (%d links withheld)", i.BatchCount, i.WithheldLinkCount)
	}
	return fmt.Sprintf("%d with %d links, not proved (estimated precision %.1f%%; %d links withheld)", i.PeerCount, i.LinkCount, 100*i.EstimatedPrecision, i.WithheldLinkCount)
}

// CountHiddenLinks returns the number of the links of peers.
func CountHiddenLinks(peers []HiddenPeer) (count int) {
	for _, hidden := range peers {
		count += len(hidden.Links)
	}
	return count
}

// ListInferredLinks returns the links of s.HiddenPeers, with the hidden peer as Link.A. They share their evidence with s.
func (s *Snapshot) ListInferredLinks() []Link {
	links := make([]Link, 0, CountHiddenLinks(s.HiddenPeers))
	for _, hidden := range s.HiddenPeers {
		for _, link := range hidden.Links {
			links = append(links, Link{A: hidden.ID, B: link.Peer, Delay: link.Delay, Evidence: link.Evidence})
		}
	}
	return links
}

// GetPeer describes h as a peer, for the results that list both kinds.
func (h HiddenPeer) GetPeer() Peer {
	return Peer{ID: h.ID, Status: StatusInferred, UndecidedByDefault: true}
}

// SetHiddenPeers also updates Coverage.HiddenPeerInference, which must not be nil.
func (s *Snapshot) SetHiddenPeers(peers []HiddenPeer) {
	inference := s.Coverage.HiddenPeerInference
	s.HiddenPeers, inference.PeerCount, inference.LinkCount = peers, len(peers), CountHiddenLinks(peers)
	if len(peers) == 0 {
		s.HiddenPeers, inference.EstimatedPrecision = nil, 0
	}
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
