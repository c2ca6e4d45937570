// Package finding defines the inputs and results of package analysis. It computes
// nothing, so clients can import it without that package's dependencies.
package finding

import "gossipmap/snapshot"

// Options configures an analysis. A zero field selects its default.
type Options struct {
	// Seed selects the sampled peers, the removal orders and the random graphs.
	Seed uint64 `json:"seed"`
	// SourceCount is the number of peers from which broadcast time is computed, and the
	// minimum for betweenness. A value of at least the peer count makes both exact.
	SourceCount int `json:"source_count"`
	// TrialCount is the number of random removal orders that are averaged.
	TrialCount int `json:"trial_count"`
	// RandomGraphCount is the size of the ensemble.
	RandomGraphCount int `json:"random_graph_count"`
	// WorkerCount is the largest number of goroutines that compute concurrently.
	// The default is GOMAXPROCS. It does not affect the report.
	WorkerCount int `json:"-"`
}

// Selection is the union of the peers with the given IDs and with the given attributes.
type Selection struct {
	Peers []string
	// Attributes holds texts of the form NAME=VALUE.
	Attributes []string
}

// Basis describes the map behind a finding, and what that map leaves uncertain.
type Basis struct {
	Snapshot uint64        `json:"snapshot"`
	Instant  snapshot.Time `json:"instant"`
	// MappedPeerCount counts the measured and partial peers, as a manifest does.
	MappedPeerCount int `json:"mapped_peer_count"`
	// PeerCount and LinkCount are the size of the analyzed graph.
	PeerCount int `json:"peer_count"`
	LinkCount int `json:"link_count"`
	// ExcludedPeerCount counts the unknown entries and partial peers without a link, but no alias. They
	// are not known to be isolated, so they are not in the analyzed graph.
	ExcludedPeerCount int `json:"excluded_peer_count"`
	AliasCount        int `json:"alias_count"`
	// PartialPeerCount counts the analyzed peers whose degree is a lower bound.
	PartialPeerCount int `json:"partial_peer_count"`
	// UndecidedPairCount counts the undecided pairs of mapped peers, which include the uncertain links.
	UndecidedPairCount int64 `json:"undecided_pair_count"`
	UncertainLinkCount int   `json:"uncertain_link_count"`
	// SkippedEntryCount and OptOutCount are those of snapshot.Coverage.
	SkippedEntryCount int `json:"skipped_entry_count"`
	OptOutCount       int `json:"opt_out_count"`
	// Bounds states, by quantity, what a value computed on the map implies for the network.
	Bounds map[string]Bound `json:"bounds,omitempty"`
	// EstimatedHiddenRelays estimates the peers that relay but are not in the graph.
	EstimatedHiddenRelays float64               `json:"estimated_hidden_relays"`
	HiddenRelayBounds     *snapshot.CountBounds `json:"hidden_relay_bounds,omitempty"`
	Quality               snapshot.Quality      `json:"quality,omitzero"`
	Provenance            snapshot.Provenance   `json:"provenance,omitzero"`
	Withdrawal            snapshot.Withdrawal   `json:"withdrawal,omitzero"`
	// Assumption is the result of Snapshot.GetAssumption.
	Assumption string `json:"assumption,omitempty"`
	// HiddenPeerInference summarizes the hidden peers of the map, which are not in the graph.
	HiddenPeerInference *snapshot.Inference `json:"hidden_peer_inference,omitempty"`
}

// Bound relates the true value of a quantity to the one computed on an incomplete map.
type Bound string

// The bounds.
const (
	BoundAtMost  Bound = "at_most"
	BoundAtLeast Bound = "at_least"
	// BoundMapOnly: the true value can be higher or lower.
	BoundMapOnly Bound = "map_only"
)
