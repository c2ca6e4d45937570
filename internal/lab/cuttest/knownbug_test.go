package cuttest

import (
	"testing"
	"time"

	"gossipmap/internal/platform/knownbug"
	"gossipmap/snapshot"
)

// The delayed class reaches the relay beside the delayed end first, so that relay rejects the origin's version.
func TestKnownBugParallelRelaysThatRejectGapsFakeLink(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, 14, 30, 0, 6)
	b.addParallelRelays(10, ClientRejectsGap)
	b.startCluster("--max-false-links=100")
	result := b.publishMap()
	knownbug.RequireSymptom(t, "geth-75", len(result.falseLinks) > 0, "%d false links, and %.2g expected", len(result.falseLinks), result.Coverage.ExpectedFalseLinks)
}

func TestKnownBugLinkThatLastsOnlyAroundInstantIsAbsent(t *testing.T) {
	t.Parallel()
	rehearsal, b := newTestbed(t, 1, 20, 0, 2), newTestbed(t, 1, 20, 0, 2)
	rehearsal.drawUnlinkedPair()
	instant := rehearsal.mapNetwork().Window.Instant
	ends := b.drawUnlinkedPair()
	b.ScheduleAfter(time.Duration(instant-snapshot.NewTime(b.GetWallTime()))*time.Microsecond-500*time.Millisecond, func() {
		b.OpenLink(ends[0], ends[1], 300*time.Millisecond)
		b.ScheduleAfter(time.Minute, b.FindLink(ends[0], ends[1]).Close)
	})
	result := b.publishMap()
	knownbug.RequireSymptom(t, "geth-76", len(result.falseAbsences) > 0, "%d false absences", len(result.falseAbsences))
}
