package analysis

import (
	"fmt"
	"math"
	"slices"

	"gossipmap/internal/serve/finding"
	"gossipmap/internal/serve/query"
	"gossipmap/snapshot"
)

// churnTracker follows links through consecutive snapshots.
type churnTracker struct {
	latest *query.Index
	// ages holds, for each link of latest, the number of snapshots that have had it since it started, or 0 if its start was not observed.
	ages  []int
	steps []finding.TrendStep
	// lifetimes holds the sum of its links' step durations in AgeHours until fillTrend.
	lifetimes []finding.LifetimeRow
	// survivorCounts holds, for each row of lifetimes, the number of its links that isSurvivor accepts.
	survivorCounts []int
	// previousLifetimes and previousSurvivorCounts are from before the latest step.
	previousLifetimes      []finding.LifetimeRow
	previousSurvivorCounts []int
	// presumedEnds and latestSurvivorCount belong to the latest step.
	presumedEnds        []presumedEnd
	latestSurvivorCount int
	// isLatestMisdated is true if the instant of latest is not later than that of its predecessor. Either can be the wrong one.
	isLatestMisdated bool
}

// isSurvivor reports whether a link counts against those that are gone in next. It does not if next
// could not have shown it absent. A map that weakens connectivity lists links that it saw as undecided.
func isSurvivor(match query.Match, next *query.Index) bool {
	return match.CanBeAbsent && (match.State == query.StateLinked ||
		match.State == query.StateUndecided && slices.Contains(next.Snapshot.Quality.Weakens, snapshot.ResultConnectivity))
}

// countMatch increments linkedCount or fields of losses.
func countMatch(match query.Match, linkedCount *int, losses *finding.LinkLosses) {
	switch match.State {
	case query.StateLinked:
		*linkedCount++
	case query.StateAbsent:
		losses.Gone++
	case query.StateUndecided:
		losses.NotMeasured++
	case query.StateUnlisted:
		losses.PeerLeft++
	}
	if match.HasUnreachableEnd {
		losses.PeerUnreachable++
	}
}

func countLinks(linkedCount int, losses finding.LinkLosses) int {
	return linkedCount + losses.Gone + losses.NotMeasured + losses.PeerLeft
}

// estimateSurvival returns the share of links that kept both peers, times the share of survivors among those
// and the gone links. A departure is seen even if the pair is undecided, so one ratio would be biased.
func estimateSurvival(linkedCount, survivorCount int, losses finding.LinkLosses) (share float64, isDefined bool) {
	totalCount, decidedCount := countLinks(linkedCount, losses), survivorCount+losses.Gone
	remainingCount := totalCount - losses.PeerLeft - losses.PeerUnreachable
	return computeRatio(remainingCount, totalCount) * computeRatio(survivorCount, decidedCount), decidedCount > 0 || remainingCount == 0
}

func computeRate(survival, hours float64) *float64 {
	if survival == 0 {
		return nil
	}
	return new(math.Log(1/survival) / hours)
}

// lacksPeers reports whether the absence of a peer from a map is no sign of its departure.
func lacksPeers(index *query.Index) bool {
	return slices.Contains(index.Snapshot.Quality.Weakens, snapshot.ResultChurn)
}

func (c *churnTracker) addSnapshot(next *query.Index) error {
	ages := make([]int, len(next.Snapshot.Links))
	if c.latest != nil {
		if err := query.CheckSameNetwork(c.latest, next); err != nil {
			return err
		}
		a, b := c.latest.Snapshot, next.Snapshot
		isMisdated := b.Window.Instant <= a.Window.Instant
		if isMisdated && b.Number <= a.Number {
			return fmt.Errorf("%w: snapshot %d at %s is not later than snapshot %d at %s", ErrInvalidOptions, b.Number, b.Window.Instant, a.Number, a.Window.Instant)
		}
		next = next.WithAliasesOf(c.latest)
		c.revisePresumedEnds(next)
		duration := next.Snapshot.Window.Instant.Time().Sub(c.latest.Snapshot.Window.Instant.Time())
		step := finding.TrendStep{From: c.latest.Snapshot.Number, To: next.Snapshot.Number, Hours: duration.Hours()}
		if isMisdated {
			c.discardLatestRates()
			clear(c.ages)
		}
		c.previousLifetimes, c.previousSurvivorCounts = slices.Clone(c.lifetimes), slices.Clone(c.survivorCounts)
		c.countEnds(next, &step)
		c.countStarts(next, &step, ages)
		if c.steps = append(c.steps, step); isMisdated || c.isLatestMisdated {
			c.discardLatestRates()
			clear(ages)
		}
		c.isLatestMisdated = isMisdated
	}
	c.latest, c.ages = next, ages
	return nil
}

// discardLatestRates removes the results that rest on the duration of the latest step.
func (c *churnTracker) discardLatestRates() {
	if count := len(c.steps); count > 0 {
		c.steps[count-1].PeerUnreachable -= len(c.presumedEnds)
		c.presumedEnds = nil
		c.steps[count-1].ChurnRates, c.lifetimes, c.survivorCounts = finding.ChurnRates{}, c.previousLifetimes, c.previousSurvivorCounts
	}
}

// countEnds counts the links of c.latest by their state in next.
func (c *churnTracker) countEnds(next *query.Index, step *finding.TrendStep) {
	showsDepartures, survivorCount := !lacksPeers(next), 0
	for index, match := range query.MatchLinks(c.latest, next) {
		if link := &c.latest.Snapshot.Links[index]; showsDepartures && match.HasUnknownEnd && !match.HasUnreachableEnd {
			match.HasUnreachableEnd, c.presumedEnds = true, append(c.presumedEnds, presumedEnd{link.A, link.B, c.ages[index]})
		}
		countMatch(match, &step.Common, &step.LinkLosses)
		hasSurvived := isSurvivor(match, next)
		if hasSurvived {
			survivorCount++
		}
		if age := c.ages[index]; age > 0 && showsDepartures {
			if len(c.lifetimes) < age {
				c.lifetimes, c.survivorCounts = append(c.lifetimes, finding.LifetimeRow{AgeSnapshots: age}), append(c.survivorCounts, 0)
			}
			row := &c.lifetimes[age-1]
			row.AgeHours += step.Hours
			countMatch(match, &row.Linked, &row.LinkLosses)
			if hasSurvived {
				c.survivorCounts[age-1]++
			}
		}
	}
	step.ClosurePerHour = computeRate(computeRatio(survivorCount, survivorCount+step.Gone), step.Hours)
	if c.latestSurvivorCount = survivorCount; showsDepartures {
		c.updateChurnRate(step)
	}
}

// updateChurnRate takes the latest step.
func (c *churnTracker) updateChurnRate(step *finding.TrendStep) {
	survival, _ := estimateSurvival(step.Common, c.latestSurvivorCount, step.LinkLosses)
	step.ChurnPerHour = computeRate(survival, step.Hours)
}

// countStarts counts the links that only next has, and fills the ages of all its links.
func (c *churnTracker) countStarts(next *query.Index, step *finding.TrendStep, ages []int) {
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
			if step.PeerJoined++; !lacksPeers(c.latest) {
				ages[index] = 1
			}
		}
	}
	if lacksPeers(next) {
		clear(ages)
	}
}

// averageRates returns the mean of the rates that getRate selects, weighted by duration, and its inverse.
func averageRates(steps []finding.TrendStep, getRate func(finding.TrendStep) *float64) (mean, inverse *float64) {
	var cumulativeHazard, hours float64
	for _, step := range steps {
		if rate := getRate(step); rate != nil {
			cumulativeHazard, hours = cumulativeHazard+*rate*step.Hours, hours+step.Hours
		}
	}
	if hours > 0 {
		mean = new(cumulativeHazard / hours)
	}
	if cumulativeHazard > 0 {
		inverse = new(hours / cumulativeHazard)
	}
	return mean, inverse
}

func (c *churnTracker) fillTrend(trend *finding.Trend) {
	trend.Steps, trend.Lifetimes = c.steps, c.lifetimes
	trend.ChurnPerHour, trend.MeanLifetimeHours = averageRates(c.steps, func(step finding.TrendStep) *float64 { return step.ChurnPerHour })
	trend.ClosurePerHour, trend.MaxMeanLifetimeHours = averageRates(c.steps, func(step finding.TrendStep) *float64 { return step.ClosurePerHour })
	_, trend.MinMeanLifetimeHours = averageRates(c.steps, func(step finding.TrendStep) *float64 {
		if step.ChurnPerHour == nil {
			return nil
		}
		return computeRate(computeRatio(step.Common, countLinks(step.Common, step.LinkLosses)), step.Hours)
	})
	survival, ageHours := 1.0, 0.0
	for index := range c.lifetimes {
		row := &c.lifetimes[index]
		ageHours += row.AgeHours / float64(countLinks(row.Linked, row.LinkLosses))
		row.AgeHours = ageHours
		if share, isDefined := estimateSurvival(row.Linked, c.survivorCounts[index], row.LinkLosses); isDefined {
			survival *= share
			row.Survival = new(survival)
		}
	}
}
