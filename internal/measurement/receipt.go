package measurement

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

// NewReceiptRecord returns the record of a query. isReceived is parallel to partners.
func NewReceiptRecord(peer PeerIndex, partners []PeerIndex, isReceived []bool) ReceiptRecord {
	record := ReceiptRecord{Peer: peer, Received: []PeerIndex{}}
	for index, partner := range partners {
		if isReceived[index] {
			record.Received = append(record.Received, partner)
		}
	}
	return record
}
