package analysis

import (
	"fmt"
	"math"

	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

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

// countState increments linkedCount or a field of l.
func (l *LinkLosses) countState(state query.State, linkedCount *int) {
	switch state {
	case query.StateLinked:
		*linkedCount++
	case query.StateAbsent:
		l.Gone++
	case query.StateUndecided:
		l.NotMeasured++
	case query.StateUnlisted:
		l.PeerLeft++
	}
}

// churnTracker follows links through consecutive snapshots.
type churnTracker struct {
	latest *query.Index
	// ages holds, for each link of latest, the number of snapshots that have had it since it was new, or 0 if its start was not observed.
	ages  []int
	steps []TrendStep
	// lifetimes holds the sum of its links' step durations in AgeHours until fillTrend.
	lifetimes []LifetimeRow
}

func checkSuccession(previous, next *snapshot.Snapshot) error {
	if next.Window.Instant <= previous.Window.Instant {
		return fmt.Errorf("%w: snapshot %d at %s is not later than snapshot %d at %s",
			ErrInvalidOptions, next.Number, next.Window.Instant, previous.Number, previous.Window.Instant)
	}
	if a, b := previous.Provenance.Network, next.Provenance.Network; a != b && a != "" && b != "" {
		return fmt.Errorf("%w: snapshot %d is of the network %q, but snapshot %d is of %q", ErrInvalidOptions, previous.Number, a, next.Number, b)
	}
	return nil
}

func (c *churnTracker) addSnapshot(next *query.Index) error {
	ages := make([]int, len(next.Snapshot.Links))
	if c.latest != nil {
		if err := checkSuccession(c.latest.Snapshot, next.Snapshot); err != nil {
			return err
		}
		c.addStep(next, ages)
	}
	c.latest, c.ages = next, ages
	return nil
}

// addStep compares c.latest with next, and fills the ages of next.
func (c *churnTracker) addStep(next *query.Index, ages []int) {
	duration := next.Snapshot.Window.Instant.Time().Sub(c.latest.Snapshot.Window.Instant.Time())
	step := TrendStep{From: c.latest.Snapshot.Number, To: next.Snapshot.Number, Hours: duration.Hours()}
	for index, match := range query.MatchLinks(c.latest, next) {
		step.countState(match.State, &step.Common)
		if age := c.ages[index]; age > 0 {
			for len(c.lifetimes) < age {
				c.lifetimes = append(c.lifetimes, LifetimeRow{AgeSnapshots: len(c.lifetimes) + 1})
			}
			row := &c.lifetimes[age-1]
			row.AgeHours += step.Hours
			row.countState(match.State, &row.Linked)
		}
	}
	for index, match := range query.MatchLinks(next, c.latest) {
		switch match.State {
		case query.StateLinked:
			if age := c.ages[match.LinkIndex]; age > 0 {
				ages[index] = age + 1
			}
		case query.StateAbsent:
			ages[index] = 1
			step.New++
		case query.StateUndecided:
			step.NewlyMeasured++
		case query.StateUnlisted:
			step.PeerJoined++
		}
	}
	if step.Common > 0 {
		step.ChurnPerHour = new(math.Log1p(computeRatio(step.Gone, step.Common)) / step.Hours)
	}
	c.steps = append(c.steps, step)
}

func (c *churnTracker) fillTrend(trend *Trend) {
	trend.Steps, trend.Lifetimes = c.steps, c.lifetimes
	var cumulativeHazard, hours float64
	for _, step := range c.steps {
		if step.ChurnPerHour != nil {
			cumulativeHazard += *step.ChurnPerHour * step.Hours
			hours += step.Hours
		}
	}
	if hours > 0 {
		trend.ChurnPerHour = new(cumulativeHazard / hours)
	}
	if cumulativeHazard > 0 {
		trend.MeanLifetimeHours = new(hours / cumulativeHazard)
	}
	survival, ageHours := 1.0, 0.0
	for index := range c.lifetimes {
		row := &c.lifetimes[index]
		ageHours += row.AgeHours / float64(row.Linked+row.Gone+row.NotMeasured+row.PeerLeft)
		row.AgeHours = ageHours
		if row.Linked+row.Gone > 0 {
			survival *= computeRatio(row.Linked, row.Linked+row.Gone)
			row.Survival = new(survival)
		}
	}
}
