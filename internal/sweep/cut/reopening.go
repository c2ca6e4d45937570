package cut

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/draft"
)

// A link that closes after its last receipt before the instant, and opens again before its first sign after it, is false.
// This file estimates that risk from the links that the rounds have seen change.

// churnRates are per second. closureRate applies to a link, and reopeningRate to a pair whose link has closed.
type churnRates struct{ closureRate, reopeningRate float64 }

// churnTally counts the changes between consecutive tests of the pairs that have been proved.
type churnTally struct {
	closureCount, openingCount, reopeningCount float64
	linkedSeconds, closedSeconds               float64
	// hasReopened counts each peer once, because the receipts that one peer has lost look like many reopenings.
	hasReopened map[measurement.PeerIndex]bool
}

func (t *churnTally) addPair(ends pair, rounds []*round) {
	var previous *round
	var wasLinked bool
	for _, r := range rounds {
		found := r.getVerdict(ends)
		if found == untested {
			continue
		}
		if previous != nil {
			t.addInterval(ends, previous.getVerdict(ends), found, wasLinked, r.CheckedAt.Sub(previous.CheckedAt))
		}
		previous, wasLinked = r, wasLinked || found == passed
	}
}

func (t *churnTally) addInterval(ends pair, from, to verdict, wasLinked bool, duration time.Duration) {
	if from == passed {
		t.linkedSeconds += duration.Seconds()
	} else if wasLinked {
		t.closedSeconds += duration.Seconds()
	}
	switch {
	case from == to:
	case to == absent:
		t.closureCount++
	case !wasLinked:
		t.openingCount++
	case !t.hasReopened[ends[0]] && !t.hasReopened[ends[1]]:
		t.reopeningCount, t.hasReopened[ends[0]], t.hasReopened[ends[1]] = t.reopeningCount+1, true, true
	}
}

// estimateChurn lets a closed link reopen as often as any unlinked pair opens, plus the observed reopenings that chance does not explain.
func (e *Engine) estimateChurn() churnRates {
	rounds := slices.SortedFunc(slices.Values(e.listRounds()), func(a, b *round) int { return cmp.Compare(a.ID, b.ID) })
	wasProved, tally := map[pair]bool{}, churnTally{hasReopened: map[measurement.PeerIndex]bool{}}
	for _, r := range rounds {
		for ends, entry := range r.receipts {
			if len(entry.proofs) > 0 && r.getVerdict(ends) == passed && e.isMapped(ends[0]) && e.isMapped(ends[1]) {
				wasProved[ends] = true
			}
		}
	}
	for _, ends := range slices.SortedFunc(maps.Keys(wasProved), comparePairs) {
		tally.addPair(ends, rounds)
	}
	if tally.closureCount == 0 {
		return churnRates{}
	}
	unlinkedCount := max(1, draft.CountPairs(e.selectPeers(e.isMapped).Count())-int64(len(e.candidates)))
	openingRate := tally.openingCount / float64(unlinkedCount) / rounds[len(rounds)-1].CheckedAt.Sub(rounds[0].CheckedAt).Seconds()
	expectedCount := openingRate * tally.closedSeconds
	excessCount := max(0, tally.reopeningCount-expectedCount-2*math.Sqrt(expectedCount)-1)
	return churnRates{tally.closureCount / tally.linkedSeconds, openingRate + excessCount/max(1, tally.closedSeconds)}
}

// estimateReopeningRisks returns the risk of each of links, and their sum. It requires a round on each side of the instant.
//
// The receipts of a round show that a link was open at its delayed release or later, and before its check.
func (e *Engine) estimateReopeningRisks(links []pair) (risks []float64, sum float64) {
	rates, closureWindow := e.estimateChurn(), e.instant.Sub(e.before.rounds[0].CutRound.LeadEndedAt)
	for _, ends := range links {
		seenAt, isSeen := e.delays.firstSampledAt[ends]
		index := slices.IndexFunc(e.after.rounds, func(r *round) bool { return r.getVerdict(ends) != untested })
		if checkedAt := e.after.rounds[max(0, index)].CheckedAt; !isSeen || checkedAt.Before(seenAt) {
			seenAt = checkedAt
		}
		risk := min(1, rates.closureRate*closureWindow.Seconds()) * min(1, rates.reopeningRate*seenAt.Sub(e.instant).Seconds())
		risks, sum = append(risks, risk), sum+risk
	}
	return risks, sum
}

// needsLaterInstant reports whether the first round after the instant shows too high a risk, and the delay round was late, as after a change of leader.
func (e *Engine) needsLaterInstant() bool {
	if len(e.after.rounds) != 1 || e.instantCount == maxInstantCount || e.delays.getFirstSampleDelay(e.instant) < maxUsualSampleDelay {
		return false
	}
	_, risk := e.estimateReopeningRisks(e.candidates)
	return risk > maxReopeningShare*e.record.Settings.MaxFalseLinks
}

// withholdRiskiest removes links until the sum of the risks is at most limit, and returns that sum.
func withholdRiskiest(links []pair, risks []float64, limit float64) (kept, withheld []pair, sum float64) {
	order := make([]int, len(links))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(risks[a], risks[b]) })
	for _, index := range order {
		if sum+risks[index] <= limit {
			kept, sum = append(kept, links[index]), sum+risks[index]
		} else {
			withheld = append(withheld, links[index])
		}
	}
	slices.SortFunc(kept, comparePairs)
	slices.SortFunc(withheld, comparePairs)
	return kept, withheld, sum
}
