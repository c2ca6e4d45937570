// Package snapshot defines the published map.
package snapshot

import (
	"fmt"
	"slices"

	"gossipmap/internal/measurement"
)

// FormatVersion is the version of the snapshot document.
const FormatVersion = 1

// The types that a snapshot shares with the records of its sweep.
type (
	// SweepID identifies a sweep.
	SweepID = measurement.SweepID
	// BatchID identifies a batch.
	BatchID = measurement.BatchID
	// ObservationID identifies what one prober saw of one batch.
	ObservationID = measurement.ObservationID
	// Settings are the operator's parameters of a sweep.
	Settings = measurement.Settings
	// PeerRules are the rules that tests of one peer have shown.
	PeerRules = measurement.PeerRules
	// Provenance states what measured which network.
	Provenance = measurement.Provenance
)

// Snapshot is one immutable map.
type Snapshot struct {
	FormatVersion int      `json:"format_version"`
	Number        uint64   `json:"number"`
	Sweep         SweepID  `json:"sweep"`
	Window        Window   `json:"window"`
	Settings      Settings `json:"settings"`
	Coverage      Coverage `json:"coverage"`
	// Provenance and Quality are zero in maps of earlier releases.
	Provenance Provenance `json:"provenance,omitzero"`
	Quality    Quality    `json:"quality,omitzero"`
	// ProofRulesVersion selects the rules by which the evidence is verified. It is 0 in
	// maps of earlier releases.
	ProofRulesVersion int `json:"proof_rules_version,omitempty"`
	// Peers is in roster order, so the peer indexes of an observation refer to it.
	Peers []Peer `json:"peers"`
	Links []Link `json:"links"`
	// UndecidedPairs lists the undecided pairs in which neither peer has
	// Peer.UndecidedByDefault. Other unlinked pairs of such peers are absent.
	UndecidedPairs [][2]string `json:"undecided_pairs"`
	// UncertainLinks have two proofs, but are withheld from Links for their risk of having
	// been closed at the instant and reopened. Their pairs are undecided.
	UncertainLinks []Link `json:"uncertain_links,omitempty"`
	// HiddenPeers are inferred, and not proved. Their IDs appear in neither Peers nor Links.
	HiddenPeers []HiddenPeer `json:"hidden_peers,omitempty"`
}

// Window is the period that contains all evidence. Every link has a proof on
// each side of Instant.
type Window struct {
	Start   Time `json:"start"`
	Instant Time `json:"instant"`
	End     Time `json:"end"`
}

// Coverage states what the map leaves open.
type Coverage struct {
	AbsentPairCount       int64   `json:"absent_pair_count"`
	UndecidedPairCount    int64   `json:"undecided_pair_count"`
	EstimatedHiddenRelays float64 `json:"estimated_hidden_relays"`
	// HiddenRelayBounds is nil in maps of earlier releases, whose estimate can be far too low.
	HiddenRelayBounds  *CountBounds `json:"hidden_relay_bounds,omitempty"`
	ExpectedFalseLinks float64      `json:"expected_false_links"`
	// AbsenceHorizonMs is the link delay up to which every absence holds. It is 0 in maps of
	// earlier releases, whose absences hold up to Settings.MaxLinkDelay.
	AbsenceHorizonMs float64 `json:"absence_horizon_ms,omitempty"`
	// SkippedEntryCount is the number of invalid directory entries, and OptOutCount the
	// number of ids that the opt-out list removed. Neither kind is in Snapshot.Peers.
	SkippedEntryCount int `json:"skipped_entry_count,omitempty"`
	OptOutCount       int `json:"opt_out_count,omitempty"`
	// HiddenPeerInference is nil in maps of earlier releases, which have no hidden peers.
	HiddenPeerInference *Inference `json:"hidden_peer_inference,omitempty"`
}

// CountBounds is a 95% interval.
type CountBounds struct {
	Lower int `json:"lower"`
	// Upper is nil if the sweep could not tell.
	Upper *int `json:"upper"`
}

// FormatEstimate returns estimate with the interval b, which may be nil.
func (b *CountBounds) FormatEstimate(estimate float64) string {
	switch {
	case b == nil:
		return fmt.Sprintf("%.0f estimated (no interval recorded; can be far more)", estimate)
	case b.Upper == nil:
		return fmt.Sprintf("unknown (at least %d)", b.Lower)
	}
	return fmt.Sprintf("%.0f estimated (95%% interval: %d to %d)", estimate, b.Lower, *b.Upper)
}

// Grade states whether a map has a weakness that a study must consider.
type Grade string

// The grades of a map.
const (
	GradeGood     Grade = "good"
	GradeDegraded Grade = "degraded"
)

// Quality is the grade of a map. A degraded map has at least one reason.
type Quality struct {
	Grade   Grade    `json:"grade"`
	Reasons []string `json:"reasons"`
	// Weakens lists, once each, the results that Reasons affect. It is empty in maps of earlier releases.
	Weakens []ResultKind `json:"weakens,omitempty"`
}

// AddReason degrades q for a formatted reason that weakens the given results.
func (q *Quality) AddReason(weakened []ResultKind, format string, arguments ...any) {
	q.Grade, q.Reasons = GradeDegraded, append(q.Reasons, fmt.Sprintf(format, arguments...))
	q.Weakens = slices.Compact(slices.Sorted(slices.Values(append(q.Weakens, weakened...))))
}

// ResultKind is a group of results that a weakness of a map can affect.
type ResultKind string

// The kinds of result.
const (
	// ResultLinks: a link may be false, so every finding may be wrong.
	ResultLinks ResultKind = "links"
	// ResultConnectivity: links or peers are missing, which lowers degrees, cuts and
	// robustness, and adds components, bridges and broadcast time.
	ResultConnectivity ResultKind = "connectivity"
	// ResultChurn: missing peers look like departures, in peer counts, churn and link lifetimes.
	ResultChurn ResultKind = "churn"
	// ResultDelays: link delays and broadcast times are imprecise.
	ResultDelays ResultKind = "delays"
)

// PeerStatus states how completely a peer was measured.
type PeerStatus string

// The statuses of a peer.
const (
	// StatusMeasured: its pairs are decided, except with UndecidedByDefault peers.
	StatusMeasured PeerStatus = "measured"
	// StatusPartial: some of its pairs are decided.
	StatusPartial PeerStatus = "partial"
	// StatusUnknown: none of its pairs is decided.
	StatusUnknown PeerStatus = "unknown"
	// StatusInferred marks a HiddenPeer in a query or an export. No element of Snapshot.Peers has it.
	StatusInferred PeerStatus = "inferred"
)

// Peer is a peer that the directory listed during the window.
type Peer struct {
	ID     string     `json:"id"`
	Region string     `json:"region"`
	Status PeerStatus `json:"status"`
	// UndecidedByDefault makes every unlinked pair of the peer undecided. It is set
	// for unknown peers, and for partial peers with too many undecided pairs to list.
	UndecidedByDefault bool `json:"undecided_by_default,omitempty"`
	// Attributes are those of the peer's first directory entry, such as its provider or client.
	Attributes map[string]string `json:"attributes,omitempty"`
	// Rules is zero for an alias, and for a peer that was not calibrated.
	Rules PeerRules `json:"rules,omitzero"`
	// Aliases holds the other IDs under which the directory lists the peer. Each has an
	// entry of its own with StatusUnknown, whose AliasOf is the ID of the mapped entry.
	Aliases []string `json:"aliases,omitempty"`
	AliasOf string   `json:"alias_of,omitempty"`
}

// Link is a proved link between the peers with IDs A and B.
type Link struct {
	A        string     `json:"a"`
	B        string     `json:"b"`
	Delay    Delay      `json:"delay_ms"`
	Evidence []Evidence `json:"evidence"`
}

// Delay is a one-way link delay and its error bounds, in milliseconds.
type Delay struct {
	Estimate float64 `json:"estimate"`
	Lower    float64 `json:"lower"`
	Upper    float64 `json:"upper"`
}

// ProofKind is the rule under which a probe proves a link.
type ProofKind string

// The kinds of proof. docs/method.md defines them.
const (
	ProofStrict        ProofKind = "strict"
	ProofStar          ProofKind = "star"
	ProofRecheckedStar ProofKind = "rechecked-star"
	// ProofCut is the receipt of a delayed peer's version at an origin. docs/cut-layers.md defines it.
	ProofCut ProofKind = "cut"
	// ProofInferred is the kind of the evidence of a HiddenLink, and of no other.
	ProofInferred ProofKind = "inferred"
)

// Evidence is one proof of a link.
type Evidence struct {
	// ObservationID names the observation with the sink's echo.
	ObservationID ObservationID `json:"observation_id"`
	BatchID       BatchID       `json:"batch_id,string"`
	Prober        string        `json:"prober"`
	ReleasedAt    Time          `json:"released_at"`
	ObservedAt    Time          `json:"observed_at"`
	Layer         int           `json:"layer"`
	// Source is the ID of the end that held the marker, or was delayed in a cut layer.
	Source string    `json:"source"`
	Kind   ProofKind `json:"kind"`
}

// Manifest describes a stored snapshot without its content.
type Manifest struct {
	Number    uint64   `json:"number"`
	Sweep     SweepID  `json:"sweep"`
	Window    Window   `json:"window"`
	Coverage  Coverage `json:"coverage"`
	PeerCount int      `json:"peer_count"`
	LinkCount int      `json:"link_count"`
	// MappedPeerCount, Provenance and Quality are zero in manifests of earlier releases.
	MappedPeerCount int        `json:"mapped_peer_count,omitempty"`
	Provenance      Provenance `json:"provenance,omitzero"`
	Quality         Quality    `json:"quality,omitzero"`
	// Size and SHA256 (hexadecimal) describe the JSON document.
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// EvidenceDigest (hexadecimal) covers the document and every event of the sweep.
	// It is empty if the publishing version recorded none.
	EvidenceDigest string `json:"evidence_digest,omitempty"`
	// Assumption is the result of Snapshot.GetAssumption. It is not stored, but read from the document.
	Assumption string `json:"assumption,omitempty" cbor:"-"`
	// Withdrawal is set if an operator has withdrawn the snapshot. No checksum covers it.
	Withdrawal Withdrawal `json:"withdrawal,omitzero" cbor:"-"`
}

// Withdrawal is an operator's statement that a snapshot must not be relied on.
type Withdrawal struct {
	Reason string `json:"reason"`
	At     Time   `json:"at"`
}
