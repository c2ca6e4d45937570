package measurement

import (
	"fmt"
	"time"

	"gossipmap/gossip"
)

// PeerRules are the rules that tests of one peer have shown. A zero field was not shown.
type PeerRules struct {
	// FloodLimit is the highest number of messages that the peer accepted in one window.
	FloodLimit int `cbor:"1,keyasint,omitempty" json:"flood_limit,omitempty"`
	// ReplaceBumpPercent is the lowest rank increase at which the peer replaced a version.
	ReplaceBumpPercent int `cbor:"2,keyasint,omitempty" json:"replace_bump_percent,omitempty"`
	// ChannelExpiry is an upper bound of the time after which the peer drops an idle channel.
	ChannelExpiry time.Duration `cbor:"3,keyasint,omitempty" json:"channel_expiry_ns,omitempty"`
}

// PeerCalibration replaces what earlier events stated about Peer.
type PeerCalibration struct {
	Peer  PeerIndex `cbor:"1,keyasint"`
	Rules PeerRules `cbor:"2,keyasint"`
	// AliasOf, if set, is the entry under which the same peer is mapped.
	AliasOf *PeerIndex `cbor:"3,keyasint,omitempty"`
	// IdleSince is the earliest time, from the start of the sweep, at which the peer can have
	// stored the last message of its running expiry test. It is 0 if no such test is running.
	IdleSince time.Duration `cbor:"4,keyasint,omitempty"`
	// KeepsChannels is true if the peer has kept an idle channel for longer than the sweep waits.
	// It cannot be a member of a filled channel, so it gets no role.
	KeepsChannels bool `cbor:"9,keyasint,omitempty"`
	// HasFailed is true if the peer does not follow the rules of cut layers. It gets no further write, and its pairs are undecided.
	HasFailed bool `cbor:"10,keyasint,omitempty"`
	// ReplacesEqual is true if it has failed by replacing a version with an equal one. As a relay, it can then fake proofs.
	ReplacesEqual bool `cbor:"11,keyasint,omitempty"`
}

// GetUsableBump returns 0 if the peer cannot take a role. c may be nil.
func (c *PeerCalibration) GetUsableBump() int {
	if c == nil || c.AliasOf != nil || c.KeepsChannels {
		return 0
	}
	return c.Rules.ReplaceBumpPercent
}

// Calibration holds the test results since the previous Calibration of the sweep. A roster
// entry that none has named has never answered a prober.
type Calibration struct {
	// At is a cluster time.
	At    time.Time
	Peers []PeerCalibration
	// Budget is the marked-message limit that the sweep keeps from now on.
	Budget int
	// Jitter is the mean random delay of a frame.
	Jitter time.Duration
	// Ready is true once enough peers are tested for batches to begin.
	Ready bool `cbor:",omitempty"`
	// ShortestExpiry is the idle time that a channel survives at nearly all peers. It is
	// gossip.ChannelExpiry until a shorter one is measured.
	ShortestExpiry time.Duration `cbor:",omitempty"`
	// LongestExpiry is an upper bound of the tested peers' channel expiry, or 0 while unknown.
	LongestExpiry time.Duration `cbor:",omitempty"`
}

// DirectoryStatus describes the entries of the directory that a sweep cannot use.
type DirectoryStatus struct {
	gossip.DirectoryOmissions
	// DialErrors has the commonest causes.
	DialErrors []DialError `json:"dial_errors,omitempty"`
}

// DialError counts the connections whose latest attempt failed for one cause.
type DialError struct {
	Cause           string `json:"cause"`
	ConnectionCount int    `json:"connection_count"`
}

func (e DialError) String() string { return fmt.Sprintf("%d x %q", e.ConnectionCount, e.Cause) }
