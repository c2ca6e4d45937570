package analysis

import (
	"fmt"
	"math"

	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// countState increments linkedCount or a field of l.
func countState(l *finding.LinkLosses, state query.State, linkedCount *int) {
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
	steps []finding.TrendStep
	// lifetimes holds the sum of its links' step durations in AgeHours until fillTrend.
	lifetimes []finding.LifetimeRow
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
	step := finding.TrendStep{From: c.latest.Snapshot.Number, To: next.Snapshot.Number, Hours: duration.Hours()}
	for index, match := range query.MatchLinks(c.latest, next) {
		countState(&step.LinkLosses, match.State, &step.Common)
		if age := c.ages[index]; age > 0 {
			for len(c.lifetimes) < age {
				c.lifetimes = append(c.lifetimes, finding.LifetimeRow{AgeSnapshots: len(c.lifetimes) + 1})
			}
			row := &c.lifetimes[age-1]
			row.AgeHours += step.Hours
			countState(&row.LinkLosses, match.State, &row.Linked)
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

func (c *churnTracker) fillTrend(trend *finding.Trend) {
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
