package canary

import (
	"fmt"
	"time"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
)

// A sweep without progress waits for the canaries for maxStalledLifetimeCount channel lifetimes. A test needs one.
const maxStalledLifetimeCount = 6

// progressWait holds the best counts so far, and the time since one of them improved.
type progressWait struct {
	candidateCount, provedCount, passedCount int
	undecidedPairCount                       int64
	stalledTime                              time.Duration
	checkedAt                                time.Time
}

// CheckTimeout returns a refusal if the test has not passed, and neither it nor the map
// advances. Calls over a second apart count as a second, so a pause of the caller is no wait.
func (t *Test) CheckTimeout(progress *measurement.Progress, now time.Time) *measurement.RefusalError {
	w := &t.wait
	if t.record.HasPassed || t.record.PassedCount > w.passedCount || progress.CandidateLinks > w.candidateCount || progress.ProvedTwice > w.provedCount ||
		progress.UndecidedPairs < w.undecidedPairCount {
		*w = progressWait{
			candidateCount: max(w.candidateCount, progress.CandidateLinks), provedCount: max(w.provedCount, progress.ProvedTwice),
			passedCount: t.record.PassedCount, undecidedPairCount: progress.UndecidedPairs,
		}
	}
	w.stalledTime, w.checkedAt = w.stalledTime+min(now.Sub(w.checkedAt), time.Second), now
	if w.stalledTime < maxStalledLifetimeCount*max(t.Pool.GetLifetime(), gossip.ChannelExpiry) {
		return nil
	}
	cause := fmt.Sprintf("no round ends with a result, as when most peers expire a channel within %s; --reused-channels needs no canaries",
		t.Pool.Expiry.Shortest.Round(time.Second))
	if t.record.IsPostponed {
		cause = fmt.Sprintf("it needs a nearly complete map, and %d pairs stay undecided", progress.UndecidedPairs)
	}
	return measurement.NewRefusal(measurement.RefusalEvidence, "the canary test has not passed, and the map has not advanced for %s: %s", w.stalledTime.Round(time.Second), cause)
}
