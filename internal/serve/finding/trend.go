package finding

import "gossipmap/snapshot"

// Trend describes a sequence of snapshots.
type Trend struct {
	SourceCount int          `json:"source_count"`
	Points      []TrendPoint `json:"points"`
	// Steps[i] compares Points[i] with Points[i+1].
	Steps []TrendStep `json:"steps"`
	// ChurnRates are the means of the steps' rates, weighted by duration.
	ChurnRates
	// MeanLifetimeHours is the inverse of ChurnPerHour, and MaxMeanLifetimeHours that of ClosurePerHour.
	// MinMeanLifetimeHours holds if all links that were not measured have ended, as those do that close during a sweep.
	MinMeanLifetimeHours *float64      `json:"min_mean_lifetime_hours"`
	MeanLifetimeHours    *float64      `json:"mean_lifetime_hours"`
	MaxMeanLifetimeHours *float64      `json:"max_mean_lifetime_hours"`
	Lifetimes            []LifetimeRow `json:"lifetimes"`
	// Withdrawn lists the snapshots that were left out.
	Withdrawn []WithdrawnSnapshot `json:"withdrawn"`
}

// ChurnRates are constant rates at which links end. Each is nil without a link to estimate it from.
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
	// Survival is the Kaplan-Meier estimate, with the ends of ChurnPerHour. It is nil if no link of the row is decided.
	Survival *float64 `json:"survival"`
}
