package finding

import "gossipmap/snapshot"

// Trend describes a sequence of snapshots.
type Trend struct {
	SourceCount int          `json:"source_count"`
	Points      []TrendPoint `json:"points"`
	// Steps[i] compares Points[i] with Points[i+1].
	Steps []TrendStep `json:"steps"`
	// ChurnPerHour is the mean of the steps' rates, weighted by duration. MeanLifetimeHours is its inverse.
	ChurnPerHour      *float64      `json:"churn_per_hour"`
	MeanLifetimeHours *float64      `json:"mean_lifetime_hours"`
	Lifetimes         []LifetimeRow `json:"lifetimes"`
	// Withdrawn lists the snapshots that were left out.
	Withdrawn []WithdrawnSnapshot `json:"withdrawn"`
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
	// ChurnPerHour is the constant rate of closing that leaves Common of Common+Gone links. It is nil if Common is 0.
	ChurnPerHour *float64 `json:"churn_per_hour"`
}

// LifetimeRow is a row of the life table of the links that were new in some step. It counts
// their states AgeSnapshots later, if they were linked until then.
type LifetimeRow struct {
	AgeSnapshots int `json:"age_snapshots"`
	// AgeHours is the sum of the mean step durations of this row and the earlier ones.
	AgeHours float64 `json:"age_hours"`
	Linked   int     `json:"linked"`
	LinkLosses
	// Survival is the Kaplan-Meier estimate, in which only Gone links end. It is nil if no link of the row is decided.
	Survival *float64 `json:"survival"`
}
