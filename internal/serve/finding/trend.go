package finding

import "gossipmap/snapshot"

// Trend describes a sequence of snapshots.
type Trend struct {
	SourceCount int          `json:"source_count"`
	Points      []TrendPoint `json:"points"`
	// Steps[i] compares Points[i] with Points[i+1].
	Steps []TrendStep `json:"steps"`
	// ChurnRates are fitted to all steps.
	ChurnRates
	// MeanLifetimeHours is the inverse of ChurnPerHour. The minimum and the maximum are a 95% interval. The minimum also holds if
	// all unmeasured links have ended, and the maximum if departed peers have kept their links. The maximum is nil without a gone link.
	MinMeanLifetimeHours *float64 `json:"min_mean_lifetime_hours"`
	MeanLifetimeHours    *float64 `json:"mean_lifetime_hours"`
	MaxMeanLifetimeHours *float64 `json:"max_mean_lifetime_hours"`
	// RecurrenceShare is the share of the links that two maps are expected to have in common, by chance, however far apart they are.
	RecurrenceShare float64 `json:"recurrence_share"`
	// AreMapsTooFarApart is true if chance can explain all common links. MeanLifetimeHours is then nil, and its minimum is 0.
	AreMapsTooFarApart bool          `json:"maps_too_far_apart"`
	Lifetimes          []LifetimeRow `json:"lifetimes"`
	// Withdrawn lists the snapshots that were left out.
	Withdrawn []WithdrawnSnapshot `json:"withdrawn"`
}

// ChurnRates are constant rates at which links end. Each is nil without a link to estimate it from, or if chance can explain all common links.
type ChurnRates struct {
	// ChurnPerHour counts the links that closed, and those of peers that left the directory or stopped answering.
	ChurnPerHour *float64 `json:"churn_per_hour"`
	// ClosurePerHour counts only the former. It is the true rate if those peers became hidden and kept their links.
	ClosurePerHour *float64 `json:"closure_per_hour"`
}

// TrendPoint holds the scalar metrics of one snapshot.
type TrendPoint struct {
	Basis
	Metrics   map[string]float64 `json:"metrics"`
	Broadcast []Broadcast        `json:"broadcast"`
}

// WithdrawnSnapshot is a snapshot's number and its withdrawal.
type WithdrawnSnapshot struct {
	Snapshot uint64 `json:"snapshot"`
	snapshot.Withdrawal
}

// LinkLosses counts the links that a later snapshot lacks, by the classes of query.Diff.
type LinkLosses struct {
	Gone        int `json:"gone"`
	NotMeasured int `json:"not_measured"`
	PeerLeft    int `json:"peer_left"`
	// PeerUnreachable is the part of NotMeasured with an end that is still listed, but no longer answers, or is
	// unknown after it has answered. The next snapshot can disprove the latter.
	PeerUnreachable int `json:"peer_unreachable"`
}

// TrendStep counts the links of two consecutive snapshots, by the classes of query.Diff.
type TrendStep struct {
	From   uint64  `json:"from"`
	To     uint64  `json:"to"`
	Hours  float64 `json:"hours"`
	Common int     `json:"common"`
	LinkLosses
	New           int `json:"new"`
	NewlyMeasured int `json:"newly_measured"`
	PeerJoined    int `json:"peer_joined"`
	ChurnRates
}

// LifetimeRow is a row of the life table of the links that started in some step. It counts
// their states AgeSnapshots later, if they were linked until then.
type LifetimeRow struct {
	AgeSnapshots int `json:"age_snapshots"`
	// AgeHours is the sum of the mean step durations of this row and the earlier ones.
	AgeHours float64 `json:"age_hours"`
	Linked   int     `json:"linked"`
	LinkLosses
	// Survival is the Kaplan-Meier estimate, with the ends of ChurnPerHour. It is nil if no link of the row is decided, or if chance can explain the linked ones.
	Survival *float64 `json:"survival"`
}
