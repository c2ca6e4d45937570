package infer

import (
	"cmp"
	"slices"

	"gossipmap/internal/measurement"
)

// With more than maxTriangleFailureCount failed pairs, churn or ordinary relays explain their triangles.
const maxTriangleFailureCount = 10

// Triangle holds the pairs of three peers. A keeper with three links lets each of them pass some probes.
type Triangle [3]*History

// ListFailedTriangles returns, in ascending order, the triangle of each failed pair that has exactly one.
func (s *State) ListFailedTriangles() (triangles []Triangle) {
	if len(s.failedPairs) > maxTriangleFailureCount {
		return nil
	}
	for failed := range s.failedPairs {
		var found []Triangle
		for peer := range measurement.PeerIndex(len(s.peers)) {
			if peer == failed.A || peer == failed.B {
				continue
			}
			if triangle := (Triangle{failed, s.GetHistory(failed.A, peer), s.GetHistory(failed.B, peer)}); hasPassed(triangle[1]) && hasPassed(triangle[2]) {
				found = append(found, triangle)
			}
		}
		if len(found) == 1 {
			triangles = append(triangles, found[0])
		}
	}
	slices.SortFunc(triangles, func(a, b Triangle) int { return cmp.Or(cmp.Compare(a[0].A, b[0].A), cmp.Compare(a[0].B, b[0].B)) })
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
