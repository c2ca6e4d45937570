package measurement

import "time"

// CutPlan is the planner's part of a round of cut layers, or of a delay round. A round is saved as one Batch.
type CutPlan struct {
	LayerCount int
	// Colors has an entry for each peer of the roster. Bit i makes the peer delayed in layer i, and otherwise an origin.
	Colors []uint8 `cbor:",omitempty"`
	// TimedLinks is empty, except in a delay round.
	TimedLinks [][2]PeerIndex `cbor:",omitempty"`
}

// IsDelayRound reports whether the round measures delays instead of links.
func (p *CutPlan) IsDelayRound() bool { return len(p.TimedLinks) > 0 }

// CutRound holds what the probers have confirmed in a round of cut layers. Its cluster times lie between
// Batch.ReleasedAt, which precedes the release at the origins, and Batch.CheckedAt, which follows every CutAnswer.
type CutRound struct {
	// The lead lasts from LeadStartedAt to LeadEndedAt. The horizon lasts from SpreadAt to QueriedAt, which precedes every receipt query.
	LeadStartedAt, LeadEndedAt, SpreadAt, QueriedAt time.Time
	Layers                                          []CutLayer
}

// CutLayer lists peers in ascending order. The roles are the observed ones, and can differ from the planned ones.
type CutLayer struct {
	// Origins had echoed their versions by CutRound.LeadStartedAt.
	Origins []PeerIndex
	// Delayed held no release, and had not echoed their versions, after CutRound.LeadEndedAt.
	Delayed []PeerIndex
	// Sources had echoed their versions by CutRound.SpreadAt, and still held them after Batch.CheckedAt.
	Sources []PeerIndex
}

// CutAnswer is a valid answer to the receipt query for all versions of one layer.
type CutAnswer struct {
	_     struct{}  `cbor:",toarray"`
	Peer  PeerIndex `json:"peer"`
	Layer uint8     `json:"layer"`
	// Received lists, in ascending order, the other peers whose versions have reached Peer.
	Received []PeerIndex `json:"received"`
}

// DelaySample is the range of a link's one-way delay that one delay layer has shown at Peer.
type DelaySample struct {
	_        struct{}     `cbor:",toarray"`
	Peer     PeerIndex    `json:"peer"`
	Neighbor PeerIndex    `json:"neighbor"`
	Lower    Microseconds `json:"lower_us"`
	Upper    Microseconds `json:"upper_us"`
	// At is the start of the layer, relative to Observation.EpochTime.
	At Microseconds `json:"at_us"`
}
