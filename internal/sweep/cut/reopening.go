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

const (
	// A sweep chooses up to maxInstantCount instants. It gives one up if the first delay samples are over maxUsualSampleDelay
	// late, and over maxWithheldShare of the links must be withheld to keep their risk within maxReopeningShare of Settings.MaxFalseLinks.
	maxInstantCount                     = 3
	maxUsualSampleDelay                 = 25 * time.Second
	maxWithheldShare, maxReopeningShare = 0.005, 0.7
	// maxLinkRiskShare withholds the few links that were first seen late, even if the limit has room for them.
	maxLinkRiskShare = 0.02
)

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

// estimateReopeningRisks returns the risk of each of links. It requires a round on each side of the instant.
//
// The receipts of a round show that a link was open at its delayed release or later, and before its check. A reopened link is
// first seen in the first layer after its reopening, so the links that were first seen together share the reopenings since the layer before.
func (e *Engine) estimateReopeningRisks(links []pair) (risks []float64) {
	seenAfter, groupSizes := make([]time.Duration, len(links)), map[time.Duration]int{}
	for index, ends := range links {
		seenAfter[index] = e.findFirstSign(ends).Sub(e.instant)
		groupSizes[seenAfter[index]]++
	}
	rates, closureWindow := e.estimateChurn(), e.instant.Sub(e.before.rounds[0].CutRound.LeadEndedAt)
	closedCount, groupRisks := float64(len(links))*min(1, rates.closureRate*closureWindow.Seconds()), map[time.Duration]float64{}
	var previous time.Duration
	for _, elapsed := range slices.Sorted(maps.Keys(groupSizes)) {
		reopenedShare := math.Exp(-rates.reopeningRate*previous.Seconds()) - math.Exp(-rates.reopeningRate*elapsed.Seconds())
		groupRisks[elapsed], previous = min(1, closedCount*reopenedShare/float64(groupSizes[elapsed])), elapsed
	}
	for _, elapsed := range seenAfter {
		risks = append(risks, groupRisks[elapsed])
	}
	return risks
}

// findFirstSign returns the earliest time after the instant by which a link had been open.
func (e *Engine) findFirstSign(ends pair) time.Time {
	index := slices.IndexFunc(e.after.rounds, func(r *round) bool { return r.getVerdict(ends) != untested })
	checkedAt := e.after.rounds[max(0, index)].CheckedAt
	if sampledAt, isSampled := e.delays.firstSampledAt[ends]; isSampled && sampledAt.Before(checkedAt) {
		return sampledAt
	}
	return checkedAt
}

// needsLaterInstant reports whether the first round after the instant shows too high a risk, and the delay round was late, as after a change of leader.
func (e *Engine) needsLaterInstant() bool {
	if len(e.after.rounds) != 1 || e.instantCount == maxInstantCount || e.delays.getFirstSampleDelay(e.instant) < maxUsualSampleDelay {
		return false
	}
	links := e.listProvableLinks(e.selectPeers(e.isMapped))
	_, withheld, _ := withholdRiskiest(links, e.estimateReopeningRisks(links), maxReopeningShare*e.record.Settings.MaxFalseLinks)
	return float64(len(withheld)) > max(1, maxWithheldShare*float64(len(links)))
}

// withholdRiskiest removes links until the sum of the risks is at most limit, and no link has over maxLinkRiskShare of it. It returns that sum.
func withholdRiskiest(links []pair, risks []float64, limit float64) (kept, withheld []pair, sum float64) {
	order := make([]int, len(links))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(risks[a], risks[b]) })
	for _, index := range order {
		if sum+risks[index] <= limit && risks[index] <= maxLinkRiskShare*limit {
			kept, sum = append(kept, links[index]), sum+risks[index]
		} else {
			withheld = append(withheld, links[index])
		}
	}
	slices.SortFunc(kept, comparePairs)
	slices.SortFunc(withheld, comparePairs)
	return kept, withheld, sum
}
