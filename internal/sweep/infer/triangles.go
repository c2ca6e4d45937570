package infer

import (
	"slices"

	"gossipmap/internal/measurement"
)

// With more than maxChangedPairCount changed pairs, churn or ordinary relays explain their triangles.
const maxChangedPairCount = 16

// Triangle holds the pairs of three peers. A keeper with three links lets each of them pass some probes.
type Triangle [3]*History

// ListChangedTriangles returns the triangles of each pair that has both passed and been absent, unless it has many.
func (s *State) ListChangedTriangles() (triangles []Triangle) {
	changedPairs := slices.DeleteFunc(slices.Collect(s.Histories()), func(history *History) bool { return len(history.failedRuns) == 0 && !history.IsReopened() })
	if len(changedPairs) > maxChangedPairCount {
		return nil
	}
	for _, changed := range changedPairs {
		var found []Triangle
		for peer := range measurement.PeerIndex(len(s.peers)) {
			if peer == changed.A || peer == changed.B {
				continue
			}
			if triangle := (Triangle{changed, s.GetHistory(changed.A, peer), s.GetHistory(changed.B, peer)}); hasPassed(triangle[1]) && hasPassed(triangle[2]) {
				found = append(found, triangle)
			}
		}
		if len(found) <= 2 { // a pair of a keeper with four links has two
			triangles = append(triangles, found...)
		}
	}
	return triangles
}

func hasPassed(history *History) bool {
	return history != nil && (len(history.failedRuns) > 0 || history.GetPassCount() > 0)
}

// SuggestsKeeper reports whether t still has a candidate, and two failures, of which one pair has passed an exclusive probe.
func (t Triangle) SuggestsKeeper() bool {
	failureCount, hasExclusivePass := 0, false
	for _, history := range t {
		for _, failed := range history.failedRuns {
			failureCount, hasExclusivePass = failureCount+1, hasExclusivePass || failed.hasExclusivePass() || history.current.hasExclusivePass()
		}
	}
	return failureCount >= 2 && hasExclusivePass && slices.ContainsFunc(t[:], (*History).IsOpen)
}
