package control

import (
	"fmt"
	"regexp"
	"time"

	"github.com/bits-and-blooms/bitset"

	"gossipmap/internal/measurement"
)

// ProtocolVersion is the version of the messages in this package.
const ProtocolVersion = 8

// RoundTripUnit is the resolution of Heartbeat.SlowPeers.
const RoundTripUnit = 80 * time.Millisecond

// namePattern keeps names usable in observation IDs, URLs and file names.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Hello identifies a prober process.
type Hello struct {
	Version      int
	Name, Region string
	// Incarnation is a random number that the process draws when it starts.
	Incarnation uint64
	// NeedsAllRanks is true if a Watch must also have the peers of other probers.
	NeedsAllRanks bool
}

// Validate returns an error that names the first invalid field.
func (h Hello) Validate() error {
	switch {
	case h.Version != ProtocolVersion:
		return fmt.Errorf("control protocol version is %d, expected %d", h.Version, ProtocolVersion)
	case !namePattern.MatchString(h.Name):
		return fmt.Errorf("prober name %q does not match %s", h.Name, namePattern)
	case !namePattern.MatchString(h.Region):
		return fmt.Errorf("prober region %q does not match %s", h.Region, namePattern)
	}
	return nil
}

// Report is a message from a prober. Exactly one field is set.
type Report struct {
	Heartbeat   *Heartbeat               `cbor:",omitempty"`
	Observation *measurement.Observation `cbor:",omitempty"`
	Cut         *CutReport               `cbor:",omitempty"`
}

// Heartbeat renews the prober's lease and reports what changed.
type Heartbeat struct {
	Time time.Duration
	// CommandSentAt is SentAt of the latest Command, received at CommandReceivedAt.
	CommandSentAt, CommandReceivedAt time.Duration
	// ClockOrigin is that of the latest Scope.
	ClockOrigin time.Time
	// WallOrigins holds the same moment by the prober's wall clock, without its recent
	// steps (clock.Debouncer) and as read now.
	WallOrigins [2]time.Time
	// Lag is the smoothed scheduling delay of the process.
	Lag time.Duration
	// Sweep and SweepStartedAt are those of the latest Scope. The peer indexes, batch IDs and
	// grant IDs below refer to that sweep, whose first Scope the prober applied at SweepJoinedAt.
	Sweep          measurement.SweepID
	SweepStartedAt time.Time
	SweepJoinedAt  time.Duration
	// Usable, if it changed, is the set of peers whose connection answers queries.
	Usable  *bitset.BitSet `cbor:",omitempty"`
	Updates []*Update      `cbor:",omitempty"`
	// SlowPeers is sent with Usable. It holds the least round trip, in units of RoundTripUnit,
	// of the connections for which that is at least 1.
	SlowPeers map[measurement.PeerIndex]uint8 `cbor:",omitempty"`
	// AddressIndexes is sent with Usable. It holds the position, from 1, of each connected alternate address.
	AddressIndexes map[measurement.PeerIndex]uint8 `cbor:",omitempty"`
	// MaxLeg is the most that the prober subtracts from an echo's time.
	MaxLeg time.Duration
	// IsDialing is true while an entry that is not deferred awaits its first dial.
	IsDialing bool `cbor:",omitempty"`
	// FailedDials names the entries whose dials have failed at every address, or whose connection
	// has failed, since the previous heartbeat.
	FailedDials []measurement.PeerIndex `cbor:",omitempty"`
	// DialErrors, if it changed, counts the unconnected peers by their last error.
	DialErrors *map[string]int `cbor:",omitempty"`
	Anomalies  *Anomalies      `cbor:",omitempty"`
	Standing   StandingStatus
}

// Anomalies are events that contradict the assumptions of a sweep.
type Anomalies struct {
	// HasForeignEcho is true if a peer relayed on a channel of another cluster, and
	// HasForeignLayers if it did so at a sequence above 0.
	HasForeignEcho, HasForeignLayers bool
	// StagedEchoPeer, if set, has relayed one of Scope.StagedVersions.
	StagedEchoPeer *measurement.PeerIndex
	// IncompleteWriteCount counts the writes of which a peer stored some versions but not all.
	IncompleteWriteCount int
}

// UpdateKind is the type of event that an Update reports.
type UpdateKind uint8

// The kinds of update.
const (
	// UpdateStaged: the peers hold their versions of all layers.
	UpdateStaged UpdateKind = iota
	// UpdateReleased: the peers echoed or hold the release.
	UpdateReleased
	// UpdateHit: the sinks in Hits relayed a marker.
	UpdateHit
	// UpdateLeak: the sinks in Hits relayed the canary version of another peer, whose number is Hit.Layer.
	UpdateLeak
	// UpdateAnswered: the peers have processed their write of the grant.
	UpdateAnswered
	// UpdateFailed: the peers' writes were not sent, or can no longer arrive.
	UpdateFailed
	// UpdateSeedEchoed: the peers echoed a frame that starts with the release of a batch without layers.
	UpdateSeedEchoed
	// UpdateFrameSplit: the peers echoed the start of a frame after its release, which a peer with a gap had relayed alone.
	UpdateFrameSplit
)

// Update reports events of one kind in one batch, or 0, between FirstAt and At. The times of
// UpdateReleased, UpdateFrameSplit and UpdateHit exclude most of the way from the peer to the prober.
type Update struct {
	_     struct{} `cbor:",toarray"`
	Kind  UpdateKind
	Batch measurement.BatchID
	// Grant is set for UpdateAnswered and UpdateFailed.
	Grant GrantID
	Peers []measurement.PeerIndex
	// Answers is parallel to Peers in an UpdateAnswered of exchanges.
	Answers     []Answer
	Hits        []Hit
	FirstAt, At time.Duration
	// EchoLength is the length of the shortest frame of an UpdateSeedEchoed.
	EchoLength int
}

// Answer is the result of an exchange. Bit i of Held is version i of the query.
type Answer struct {
	_         struct{} `cbor:",toarray"`
	Held      uint64
	RoundTrip time.Duration
	// IsUpperBound is true if the round trip may have been much shorter.
	IsUpperBound bool
}

// Hit is the echo of a marker.
type Hit struct {
	_     struct{} `cbor:",toarray"`
	Probe measurement.Probe
	Layer uint8
	// WasStalled is true if the connection, rather than a link, may have delayed it.
	WasStalled bool
}
