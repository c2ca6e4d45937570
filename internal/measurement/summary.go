package measurement

// Summary merges what all probers saw of one batch. In the evidence of a map it replaces
// Observation.Peers and Observation.Horizons.
type Summary struct {
	// Responses omits the peers that showed nothing.
	Responses []Response
	// Horizons has one record for each of Batch.HorizonBatches, in that order.
	Horizons []HorizonRecord
}

// Response merges the PeerRecords of one peer.
type Response struct {
	_    struct{} `cbor:",toarray"`
	Peer PeerIndex
	// Echoed and Held refer to the peer's own versions.
	Echoed, Held LayerMask
	// HasRelayed is true if the peer echoed any message of the batch.
	HasRelayed bool
}
