package verify

import (
	"errors"
	"slices"
)

// baseline holds the results before an alarm. A keeper that has joined since the fills can carry
// both proofs of a pair, but no probe of the baseline.
type baseline struct {
	batches   []*batch
	peerCount int
	// isOptional is true if a sweep that did not yet reuse channels may replace it with the next baseline.
	isOptional bool
	hasFills   bool
}

func (v *Verifier) addBaseline() {
	added := baseline{batches: v.batches, peerCount: len(v.peers), isOptional: !v.settings.ReusedChannels && !v.channels.hasAlarm, hasFills: len(v.channels.fills) > 0}
	v.baselines = append(slices.DeleteFunc(v.baselines, func(earlier baseline) bool {
		return earlier.isOptional || v.rules.replacesUnfilledBaselines && added.hasFills && !earlier.hasFills
	}), added)
}

// checkBaselines requires that every baseline lists both ends of link, and has no absence of it.
func (v *Verifier) checkBaselines(link claimedLink) error {
	for _, earlier := range v.baselines {
		if int(max(link.a, link.b)) >= earlier.peerCount {
			return errors.New("one of its ends joined after a baseline")
		}
		if hasAbsence(earlier.batches, link.a, link.b) {
			return errors.New("a baseline shows it absent")
		}
	}
	return nil
}
