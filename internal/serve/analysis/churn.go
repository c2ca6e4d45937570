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
	// AgeHours is the mean time since the first snapshot that has the link.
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
	latest   *query.Index
	instants []snapshot.Time
	// origins holds, for each link of latest, the index in instants at which it was new, or 0 if its start was not observed.
	origins []int
	steps   []TrendStep
	// lifetimes holds sums in AgeHours until fillTrend.
	lifetimes []LifetimeRow
}

func computeHours(from, to snapshot.Time) float64 { return to.Time().Sub(from.Time()).Hours() }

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
	c.instants = append(c.instants, next.Snapshot.Window.Instant)
	origins := make([]int, len(next.Snapshot.Links))
	if c.latest != nil {
		if err := checkSuccession(c.latest.Snapshot, next.Snapshot); err != nil {
			return err
		}
		c.addStep(next, origins)
	}
	c.latest, c.origins = next, origins
	return nil
}

// addStep compares c.latest with next, and fills the origins of next.
func (c *churnTracker) addStep(next *query.Index, origins []int) {
	last := len(c.instants) - 1
	step := TrendStep{From: c.latest.Snapshot.Number, To: next.Snapshot.Number, Hours: computeHours(c.instants[last-1], c.instants[last])}
	for index, match := range query.MatchLinks(c.latest, next) {
		step.countState(match.State, &step.Common)
		if origin := c.origins[index]; origin > 0 {
			for len(c.lifetimes) < last-origin {
				c.lifetimes = append(c.lifetimes, LifetimeRow{AgeSnapshots: len(c.lifetimes) + 1})
			}
			row := &c.lifetimes[last-origin-1]
			row.AgeHours += computeHours(c.instants[origin], c.instants[last])
			row.countState(match.State, &row.Linked)
		}
	}
	for index, match := range query.MatchLinks(next, c.latest) {
		switch match.State {
		case query.StateLinked:
			origins[index] = c.origins[match.LinkIndex]
		case query.StateAbsent:
			origins[index] = last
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
	survival := 1.0
	for index := range c.lifetimes {
		row := &c.lifetimes[index]
		row.AgeHours /= float64(row.Linked + row.Gone + row.NotMeasured + row.PeerLeft)
		if row.Linked+row.Gone > 0 {
			survival *= computeRatio(row.Linked, row.Linked+row.Gone)
			row.Survival = new(survival)
		}
	}
}
