package cuttest

import (
	"testing"
	"time"

	"gossipmap/internal/platform/knownbug"
)

// requireFalseLink maps new networks with the relays of addRelays, until one has a false link. That takes a few on average.
func requireFalseLink(t *testing.T, bugID string, addRelays func(*testbed)) {
	t.Helper()
	t.Parallel()
	const maxSeed = 60
	var result outcome
	for seed := uint64(1); seed <= maxSeed && len(result.falseLinks) == 0; seed++ {
		b := newTestbed(t, seed, 30, 0, 8)
		addRelays(b)
		b.startCluster("--max-false-links=100", "--max-link-stall=0")
		result = b.publishMap()
	}
	knownbug.RequireSymptom(t, bugID, len(result.falseLinks) > 0, "%d false links, and %.2g expected", len(result.falseLinks), result.Coverage.ExpectedFalseLinks)
}

// The delayed class reaches the relay beside the delayed end first, so that relay rejects the origin's version.
func TestKnownBugParallelRelaysThatRejectGapsFakeLink(t *testing.T) {
	requireFalseLink(t, "geth-75", func(b *testbed) { b.addParallelRelays(10, ClientRejectsGap) })
}

func TestKnownBugRelayThatReplacesEqualVersionsFakesLinks(t *testing.T) {
	requireFalseLink(t, "geth-77", func(b *testbed) { b.listed[3].Client = ClientReplacesEqual })
}

func TestKnownBugLinkThatLastsOnlyAroundInstantIsAbsent(t *testing.T) {
	t.Parallel()
	rehearsal, b := newTestbed(t, 1, 20, 0, 2), newTestbed(t, 1, 20, 0, 2)
	rehearsal.drawUnlinkedPair()
	instant := rehearsal.mapNetwork().Window.Instant
	ends := b.drawUnlinkedPair()
	b.ScheduleAfter(instant.Time().Sub(b.GetWallTime())-500*time.Millisecond, func() {
		b.OpenLink(ends[0], ends[1], 300*time.Millisecond)
		b.ScheduleAfter(time.Minute, b.FindLink(ends[0], ends[1]).Close)
	})
	result := b.publishMap()
	knownbug.RequireSymptom(t, "geth-76", len(result.falseAbsences) > 0, "%d false absences", len(result.falseAbsences))
}
