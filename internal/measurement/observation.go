package measurement

import (
	"fmt"
	"slices"
	"time"
)

// ObservationID has the form "SWEEP-BATCH-PROBER".
type ObservationID string

// Microseconds is a duration, or a time relative to Observation.Epoch.
type Microseconds int32

// Duration converts m to a time.Duration.
func (m Microseconds) Duration() time.Duration { return time.Duration(m) * time.Microsecond }

// Observation is everything that one prober saw of one batch. A peer normally
// appears in two observations: its owner's and its witness's.
type Observation struct {
	// SavedID is set only in responses of the API. It has a suffix such as ~2 if the acknowledged ID was in use for other content.
	SavedID ObservationID `json:"id,omitempty" cbor:"-"`
	// IsReduced is set only in responses of the API, after the retention period. The observation then has only what verification reads.
	IsReduced bool `json:"reduced,omitempty" cbor:"-"`

	Sweep  SweepID `json:"sweep"`
	Batch  BatchID `json:"batch_id,string"`
	Prober string  `json:"prober"`
	// Incarnation identifies the prober process, and so its monotonic clock.
	Incarnation uint64 `json:"incarnation,string"`
	// Epoch is the reading of that clock to which the times below are relative.
	Epoch time.Duration `json:"epoch_ns"`
	// EpochTime estimates Epoch in cluster time. Its error is at most half of the
	// round trip to the leader and differs between observations.
	EpochTime time.Time    `json:"epoch_time"`
	Peers     []PeerRecord `json:"peers"`
	Hits      []Hit        `json:"hits"`
	// StagedHits holds the markers that sinks with a gap in the channel held at the check. Their times are those of the answers.
	StagedHits []Hit `json:"staged_hits,omitempty" cbor:",omitempty"`
	// Horizons holds the answers for Batch.HorizonBatches.
	Horizons []HorizonRecord `json:"horizons,omitempty"`
	// Receipts holds the answers for Plan.Receipts.
	Receipts []ReceiptRecord `json:"receipts,omitempty"`
	// TimedReceipts holds the earlier answers of its origins.
	TimedReceipts []TimedReceipt `json:"timed_receipts,omitempty"`
	// An observation of a round with a CutPlan has CutAnswers or DelaySamples, and no other list.
	CutAnswers   []CutAnswer   `json:"cut_answers,omitempty" cbor:",omitempty"`
	DelaySamples []DelaySample `json:"delay_samples,omitempty" cbor:",omitempty"`
	// These lists hold the indexes into Peers, Peers and Hits of the times that are only upper bounds.
	InexactEchoes     []int32 `json:"inexact_echoes,omitempty"`
	InexactRoundTrips []int32 `json:"inexact_round_trips,omitempty"`
	InexactHits       []int32 `json:"inexact_hits,omitempty"`
	// These are upper quartiles, over the injected releases and deferred markers, of the round
	// trip less the least one of its connection. They are 0 without such an injection.
	ReleaseLag Microseconds `json:"release_lag_us,omitempty"`
	MarkerLag  Microseconds `json:"marker_lag_us,omitempty"`
}

// HorizonRecord lists the sinks of an earlier batch that still held a decoy at the horizon.
type HorizonRecord struct {
	_     struct{}    `cbor:",toarray"`
	Batch BatchID     `json:"batch_id,string"`
	Peers []PeerIndex `json:"peers"`
	// Held is parallel to Peers, and holds the layers of those decoys.
	Held []LayerMask `json:"held"`
}

// ID returns SavedID if it is set, and otherwise the identifier with which the observation is acknowledged.
func (o *Observation) ID() ObservationID {
	if o.SavedID != "" {
		return o.SavedID
	}
	return ObservationID(fmt.Sprintf("%d-%d-%s", o.Sweep, o.Batch, o.Prober))
}

// PeerRecord is what one connection showed of one batch.
type PeerRecord struct {
	_    struct{}  `cbor:",toarray"`
	Peer PeerIndex `json:"peer"`
	// Connection differs between the connections of one incarnation to Peer.
	Connection uint32 `json:"connection"`
	// EchoAt is when the peer's relay of the release arrived: the frame with
	// sequence 0 or its own staged versions. It is 0 if none arrived.
	EchoAt Microseconds `json:"echo_at_us"`
	// Echoed holds the layers in which the peer echoed its own marker or blocker, and in older
	// records also its decoy. A peer does not echo a version to the connection that staged it.
	Echoed LayerMask `json:"echoed"`
	// Held holds the layers in which the peer still held its own version at the check.
	Held LayerMask `json:"held"`
	// RoundTrip is the duration of the check's query, or 0 if it was not answered. If the prober omitted
	// the query, it is the connection's least round trip, and is listed in Observation.InexactRoundTrips.
	RoundTrip Microseconds `json:"round_trip_us"`
}

// Hit is an echo by Peer of the marker of Source. Peer is a sink, or a peer that was not
// staged. It has a PeerRecord in the same observation. Source equals Peer only for a deferred
// marker, whose injector gets no echo and records the answer behind the marker instead.
type Hit struct {
	_      struct{}     `cbor:",toarray"`
	Peer   PeerIndex    `json:"peer"`
	Source PeerIndex    `json:"source"`
	Layer  uint8        `json:"layer"`
	At     Microseconds `json:"at_us"`
	// BeforeCheck is true if the echo causally precedes the check of every prober.
	BeforeCheck bool `json:"before_check"`
}

// Validate returns an error unless o belongs to batch and names only its peers and layers.
func (o *Observation) Validate(batch *Batch) error {
	if o.Sweep != batch.Sweep || o.Batch != batch.ID {
		return fmt.Errorf("observation %s does not belong to batch %d of sweep %d", o.ID(), batch.ID, batch.Sweep)
	}
	isUnknown := func(peer PeerIndex) bool { return peer < 0 || int(peer) >= batch.PeerCount }
	for _, record := range o.Peers {
		if isUnknown(record.Peer) {
			return fmt.Errorf("observation %s names peer index %d, but the batch has %d peers", o.ID(), record.Peer, batch.PeerCount)
		}
	}
	for _, hit := range slices.Concat(o.Hits, o.StagedHits) {
		if isUnknown(hit.Peer) || isUnknown(hit.Source) || int(hit.Layer) >= len(batch.Layers) {
			return fmt.Errorf("observation %s has a hit outside the batch: %+v", o.ID(), hit)
		}
	}
	return nil
}
