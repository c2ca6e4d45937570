package measurement

import "time"

// This file has the records of receipt layers, which only the maps of releases before cut layers contain.

// ReceiptPlan makes one layer of blockers a receipt layer. Its versions have equal rank, so
// each peer rejects those of its neighbors, and the check asks it which ones it has rejected.
type ReceiptPlan struct {
	// Layer is an index of Plan.Layers.
	Layer int
	// Pairs lists the peers that are each asked about the other's version.
	Pairs [][2]PeerIndex
	// Origins lists, in ascending order, the planned origins. Batch.Origins also has the
	// peers at which the release was injected later.
	Origins []PeerIndex
}

// GroupPartners returns, for each peer that is asked, the owners of the versions in its query.
func (p *ReceiptPlan) GroupPartners() map[PeerIndex][]PeerIndex {
	partners := make(map[PeerIndex][]PeerIndex)
	for _, pair := range p.Pairs {
		partners[pair[0]], partners[pair[1]] = append(partners[pair[0]], pair[1]), append(partners[pair[1]], pair[0])
	}
	return partners
}

// ReceiptRecord is the answer to the receipt query of one peer. A failed query has no record.
type ReceiptRecord struct {
	_    struct{}  `cbor:",toarray"`
	Peer PeerIndex `json:"peer"`
	// Received lists the partners whose version has reached Peer.
	Received []PeerIndex `json:"received"`
}

// TimedReceipt is the answer to a receipt query at an origin, around the release of its delayed partners.
type TimedReceipt struct {
	_      struct{}      `cbor:",toarray"`
	Answer ReceiptRecord `json:"answer"`
	// At is the latest time at which the versions can have reached the origin.
	At Microseconds `json:"at_us"`
}

// EchoTimes holds the cluster time of each peer's first echo of a batch.
type EchoTimes map[PeerIndex]time.Time

// CollectEchoTimes returns the earliest echo that any prober has received from each peer.
func (r *Result) CollectEchoTimes() EchoTimes {
	times := EchoTimes{}
	for _, observation := range r.Observations {
		for _, record := range observation.Peers {
			if record.EchoAt != 0 {
				times.keepEarliest(record.Peer, observation.EpochTime.Add(record.EchoAt.Duration()))
			}
		}
	}
	return times
}

func (t EchoTimes) keepEarliest(peer PeerIndex, at time.Time) {
	if earliest, found := t[peer]; !found || at.Before(earliest) {
		t[peer] = at
	}
}
