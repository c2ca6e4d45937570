package cut

import (
	"math"
	"math/bits"

	"gossipmap/internal/measurement"
)

// hiddenPath is what the rounds show of a pair that is absent at the instant, and has receipts nevertheless.
type hiddenPath struct {
	// falseProofCount counts the rounds with a proof that the same round refutes.
	falseProofCount int
	// falseOrigins holds the origin of the latest such proof on each side of the instant, plus 1.
	falseOrigins [2]measurement.PeerIndex
	// passCount counts the rounds that have all receipts.
	passCount int
}

// collectHiddenPaths omits the pairs that were links in some round.
func (e *Engine) collectHiddenPaths() map[pair]hiddenPath {
	paths, formerLinks := map[pair]hiddenPath{}, map[pair]bool{}
	for sideIndex, s := range []*side{&e.before, &e.after} {
		for _, r := range s.rounds {
			for ends, entry := range r.receipts {
				if e.isExcluded(ends[0]) || e.isExcluded(ends[1]) || !e.isAbsent(ends) {
					continue
				}
				path, hasPassed := paths[ends], r.getVerdict(ends) == passed
				switch {
				case hasPassed && len(entry.proofs) > 0:
					formerLinks[ends] = true
				case hasPassed:
					path.passCount++
				case len(entry.proofs) > 0:
					path.falseProofCount, path.falseOrigins[sideIndex] = path.falseProofCount+1, entry.proofs[0].origin+1
				}
				paths[ends] = path
			}
		}
	}
	for ends := range formerLinks {
		delete(paths, ends)
	}
	return paths
}

// estimateFalseLinks extrapolates from the false proofs that were refuted. A hidden peer causes one if it gains a link to an
// origin after the lead, or loses the origin's version. A false link needs one on each side of the instant, on the same pair
// and in opposite directions, and second paths that carry all other receipts in every round.
func estimateFalseLinks(paths map[pair]hiddenPath, roundCount int) float64 {
	var falseProofCount, twoSidedCount, passedCount, repeatedPassCount float64
	for _, path := range paths {
		falseProofCount += float64(path.falseProofCount)
		if before, after := path.falseOrigins[0], path.falseOrigins[1]; before > 0 && after > 0 && before != after {
			twoSidedCount++
		}
		if path.passCount > 0 {
			passedCount, repeatedPassCount = passedCount+1, repeatedPassCount+float64(path.passCount-1)
		}
	}
	pathCount := float64(len(paths) + 1)
	coincidenceCount := falseProofCount / 2 * falseProofCount / 2 / pathCount / 2
	// Passes are correlated, so the first has the rate of all paths, and each further one that of the paths with a first.
	repetitionRate := (repeatedPassCount + 1) / (passedCount*float64(roundCount-1) + 2)
	return max(twoSidedCount, coincidenceCount) * (passedCount + 1) / pathCount * math.Pow(repetitionRate, float64(roundCount-1))
}

// countHiddenRelays returns a lower bound. A relay carries one version of a layer, so each one-way receipt at a peer needs its own.
func (e *Engine) countHiddenRelays(paths map[pair]hiddenPath) (count int) {
	type receiver struct {
		peer  measurement.PeerIndex
		layer int
	}
	for _, r := range e.listRounds() {
		counts := map[receiver]int{}
		for ends, entry := range r.receipts {
			if _, isHidden := paths[ends]; !isHidden {
				continue
			}
			for end, peer := range ends {
				for layers := entry.directions[end] &^ entry.directions[1-end]; layers != 0; layers &= layers - 1 {
					key := receiver{peer, bits.TrailingZeros8(layers)}
					counts[key]++
					count = max(count, counts[key])
				}
			}
		}
	}
	return max(count, min(1, len(paths)))
}
