package measurement

import "time"

// PeerRules are the rules that tests of one peer have shown. A zero field was not shown.
type PeerRules struct {
	// FloodLimit is the highest number of messages that the peer accepted in one window.
	FloodLimit int `json:"flood_limit,omitempty"`
	// ReplaceBumpPercent is the lowest rank increase at which the peer replaced a version.
	ReplaceBumpPercent int `json:"replace_bump_percent,omitempty"`
	// ChannelExpiry is an upper bound of the time after which the peer drops an idle channel.
	ChannelExpiry time.Duration `json:"channel_expiry_ns,omitempty"`
}

// PeerCalibration replaces what earlier events stated about Peer.
type PeerCalibration struct {
	Peer  PeerIndex
	Rules PeerRules
	// AliasOf, if set, is the entry under which the same peer is mapped.
	AliasOf *PeerIndex `cbor:",omitempty"`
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
}
