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
	// details has one element for each of steps.
	details []stepDetails
	// presumedEnds and goneLinks belong to the latest step.
	presumedEnds []presumedEnd
	goneLinks    [][2]string
	// returnedCount and expectedReturnedCount are the arguments of estimateRecurrence.
	returnedCount         int
	expectedReturnedCount float64
	// isLatestMisdated is true if the instant of latest is not later than that of its predecessor. Either can be the wrong one.
	isLatestMisdated bool
}

// stepDetails holds what the rates of a step need besides its finding.TrendStep.
type stepDetails struct {
	survivorCount int
	// isMisdated is true if the duration of the step can be wrong.
	showsDepartures, isMisdated bool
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
		c.details[count-1].isMisdated, c.lifetimes, c.survivorCounts = true, c.previousLifetimes, c.previousSurvivorCounts
	}
}

// countEnds counts the links of c.latest by their state in next.
func (c *churnTracker) countEnds(next *query.Index, step *finding.TrendStep) {
	showsDepartures, survivorCount := !lacksPeers(next), 0
	var goneLinks [][2]string
	for index, match := range query.MatchLinks(c.latest, next) {
		link := &c.latest.Snapshot.Links[index]
		if match.State == query.StateAbsent {
			goneLinks = append(goneLinks, [2]string{link.A, link.B})
		}
		if showsDepartures && match.HasUnknownEnd && !match.HasUnreachableEnd {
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
	c.countReturns(next, computeRatio(step.Gone, survivorCount+step.Gone))
	c.goneLinks, c.details = goneLinks, append(c.details, stepDetails{survivorCount: survivorCount, showsDepartures: showsDepartures})
}

// countReturns counts the gone links of the latest step that next has again. If goneShare of all
// links are gone in next, a gone link returns with that probability times the recurrence odds.
func (c *churnTracker) countReturns(next *query.Index, goneShare float64) {
	for _, link := range c.goneLinks {
		match := next.MatchPeerIDs(link[0], link[1])
		if match.State == query.StateLinked {
			c.returnedCount++
		}
		if match.State == query.StateLinked || match.State == query.StateAbsent {
			c.expectedReturnedCount += goneShare
		}
	}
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

// fillTrend takes the shape of each snapshot that was added.
func (c *churnTracker) fillTrend(trend *finding.Trend, shapes []graphShape) {
	trend.Steps, trend.Lifetimes = c.steps, c.lifetimes
	var priorShare float64
	for _, shape := range shapes {
		priorShare += shape.linkProbability / float64(len(shapes))
	}
	recurrence := estimateRecurrence(priorShare, c.returnedCount, c.expectedReturnedCount)
	var datedSteps []linkCounts
	for index, details := range c.details {
		if step := &c.steps[index]; !details.isMisdated {
			counts := linkCounts{step.LinkLosses, step.Hours, step.Common, details.survivorCount, shapes[index].meanEndDegree, details.showsDepartures}
			step.ChurnRates, datedSteps = estimateLinkRates([]linkCounts{counts}, recurrence).getEstimates(), append(datedSteps, counts)
		}
	}
	rates := estimateLinkRates(datedSteps, recurrence)
	trend.ChurnRates, trend.RecurrenceShare = rates.getEstimates(), recurrence.estimate
	trend.MinMeanLifetimeHours, trend.MaxMeanLifetimeHours = invertRate(max(rates.loss.upper, rates.churn.upper)), invertRate(rates.closure.lower)
	trend.AreMapsTooFarApart = trend.ClosurePerHour == nil && rates.churn.estimate > 0
	if trend.ChurnPerHour != nil {
		trend.MeanLifetimeHours = invertRate(*trend.ChurnPerHour)
	}
	c.fillSurvival(recurrence)
}

func (c *churnTracker) fillSurvival(recurrence interval) {
	survival, ageHours := 1.0, 0.0
	for index := range c.lifetimes {
		row := &c.lifetimes[index]
		linkCount := countLinks(row.Linked, row.LinkLosses)
		ageHours += row.AgeHours / float64(linkCount)
		row.AgeHours = ageHours
		remainingCount := linkCount - row.PeerLeft - row.PeerUnreachable
		closure := estimateRate([]survivalSample{{1, float64(c.survivorCounts[index] + row.Gone), float64(c.survivorCounts[index])}}, recurrence)
		survival *= computeRatio(remainingCount, linkCount) * math.Exp(-closure.estimate)
		if remainingCount == 0 || row.Linked == 0 && row.Gone > 0 || closure.getBoundedEstimate() != nil {
			row.Survival = new(survival)
		}
	}
}
