package measurement

import "time"

// ChannelHistory states when peers can have stored messages on the channel of a batch, from the
// previous batch on that channel until Batch.ReleasedAt. An open batch has only the Slot.
//
// A peer cannot relay the batch if it could not relay the previous one, if it is in Lacking, or
// if the channel has expired there: between RelayedUntil and Batch.ReleasedAt, a period longer than
// Calibration.LongestExpiry overlaps none of the Renewals that contain the peer. No renewal contains
// a hidden peer.
//
// Times are cluster times. A new leader moves the earlier ones forward by the time without a leader,
// as far as only wall clocks can measure that, so that no period is overstated.
type ChannelHistory struct {
	Slot Slot
	// RelayedUntil is a time after which no peer has stored a message of an earlier batch on the channel.
	RelayedUntil time.Time
	// Renewals is ordered by StartedAt, and includes the staging of the batch itself.
	Renewals []Renewal `cbor:",omitempty"`
	// Lacking lists, in ascending order, the peers that answered the query of a renewal
	// without the channel's first sequence.
	Lacking []PeerIndex `cbor:",omitempty"`
	// Fill is set only for a reused channel under proof rules up to 6.
	Fill *Fill `cbor:",omitempty"`
	// Pair is nil unless the channel is one of a pair.
	Pair *Pair `cbor:",omitempty"`
}

// Fill describes the first use of a reused channel, in which every peer got versions that no marker replaces.
type Fill struct {
	// SequenceCount is the number of sequences with such versions, from 0.
	SequenceCount uint32
	// ReleasedAt is the cluster time of their release. A new leader moves it back by as much as its cluster time can lag.
	ReleasedAt time.Time
}

// GetLongestExpiry returns the longest expiry with which a peer can have accepted a second seed
// by seededUntil. With a longer one, it ignored the channel or still held the fill.
func (f *Fill) GetLongestExpiry(seededUntil time.Time) time.Duration {
	return seededUntil.Sub(f.ReleasedAt) - UsualIgnoreDuration
}

// Renewal is a set of writes whose messages stay staged, and so postpone a channel's expiry only at Peers.
type Renewal struct {
	// Each write that arrived did so between StartedAt and EndedAt.
	StartedAt, EndedAt time.Time
	// Peers contains every peer for which a write was granted, whether or not it answered.
	Peers Membership
}
