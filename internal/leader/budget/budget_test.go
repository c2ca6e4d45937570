package budget

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/timing"
)

func getTime(seconds float64) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func newReservation(holder uint64, messageCount int) *Reservation {
	return &Reservation{Holder: holder, MessageCount: messageCount, FrameSize: messageCount / 2, Allowance: 10, LeaseEnd: getTime(2)}
}

func TestLedgerReturnsCreditsOneWindowAfterConfirmation(t *testing.T) {
	ledger, reservation := Ledger{Limit: 10}, newReservation(1, 6)
	require.True(t, ledger.Reserve(7, reservation, getTime(0)))
	require.False(t, ledger.Reserve(7, newReservation(2, 5), getTime(0)))
	reservation.Confirm(getTime(1))
	require.Equal(t, 4, ledger.GetAllowance(7, 2, getTime(2)))
	require.Equal(t, 10, ledger.GetAllowance(7, 2, getTime(2.1)))
}

func TestLedgerReservesAnUnconfirmedFramePastTheIdleTimeout(t *testing.T) {
	ledger := Ledger{Limit: 10}
	ledger.Reserve(0, newReservation(1, 6), getTime(0))
	for _, step := range [][2]int{{3, 4}, {4, 7}, {35, 7}, {36, 10}} {
		require.Equal(t, step[1], ledger.GetAllowance(0, 2, getTime(float64(step[0]))), "after %d s", step[0])
	}
}

func TestProberReusesOnlyItsOwnCredits(t *testing.T) {
	ledger, first, second := Ledger{Limit: 10}, newReservation(1, 8), newReservation(1, 2)
	require.True(t, ledger.Reserve(0, newReservation(3, 1), getTime(0)))
	require.True(t, ledger.Reserve(0, first, getTime(0)) && ledger.Reserve(0, second, getTime(0)))
	require.Equal(t, []int{9, 9}, []int{first.Allowance, second.Allowance})

	first.Confirm(getTime(0))
	require.True(t, ledger.Reserve(0, newReservation(2, 6), getTime(2)))
	require.False(t, ledger.Reserve(0, newReservation(1, 3), getTime(2)), "the second write could follow it within its allowance")
}

func newGuard(releases ...*Release) *Guard {
	return &Guard{Limit: 10, Spacing: time.Second, HitReserve: 3 * time.Second, Rates: &HitRates{}, Releases: releases}
}

func TestGuardSpacesBurstsFromTheLastEcho(t *testing.T) {
	release := &Release{LastEchoAt: getTime(7)}
	require.False(t, newGuard(release).CanRelease(&Load{}, getTime(60)), "the release has not spread")
	release.HasSpread = true
	require.False(t, newGuard(release).CanRelease(&Load{}, getTime(7.9)))
	require.True(t, newGuard(release).CanRelease(&Load{}, getTime(8)))
}

func TestGuardNeedsNoClockMarginAfterTheLastReport(t *testing.T) {
	guard := newGuard(&Release{LastEchoAt: getTime(7), ReportedAt: getTime(7.25), HasSpread: true})
	guard.ReportSpacing = 1250 * time.Millisecond
	for spacing, expected := range map[time.Duration]float64{time.Second: 8, 2 * time.Second: 8.5} {
		guard.Spacing = spacing
		earliest, _ := guard.GetBurstTime()
		require.Equal(t, getTime(expected), earliest)
	}
}

func TestGuardCountsReplacementsUntilTheyAreSeenOrSettled(t *testing.T) {
	guard := newGuard(&Release{
		Load: Load{LayerCount: 1, Replacements: []uint8{1, 1, 0}, UnlistedReplacements: 1}, LastEchoAt: getTime(0), HasSpread: true, Hits: []Hit{{0, getTime(1)}},
	})
	for expectedTime, load := range map[float64]Load{
		1: {Replacements: []uint8{0, 0, 1}}, 2: {Replacements: []uint8{1, 0, 0}}, 4: {Replacements: []uint8{0, 1, 0}},
		4.01: {Replacements: []uint8{0, 0, 0}, UnlistedReplacements: 1},
	} {
		load.LayerCount = 8
		require.False(t, guard.CanRelease(&load, getTime(expectedTime-0.1)), load)
		require.True(t, guard.CanRelease(&load, getTime(expectedTime+0.1)), load)
	}
	require.False(t, guard.CanRelease(&Load{LayerCount: 8, Replacements: []uint8{2}}, getTime(60)))
	require.False(t, guard.CanRelease(&Load{ExtraReleaseCount: 9, Replacements: make([]uint8, 3)}, getTime(3)), "a full frame needs an empty window")
}

func TestGuardLetsTwoCopiedBatchesShareAWindowWithinThePathReserve(t *testing.T) {
	guard := newGuard(&Release{Load: Load{CopiedCount: 6}, LastEchoAt: getTime(0), HasSpread: true})
	require.True(t, guard.CanRelease(&Load{CopiedCount: 5}, getTime(1)))
	guard.PathReserve = 2 * time.Second
	require.True(t, guard.CanRelease(&Load{CopiedCount: 4}, getTime(1)))
	require.False(t, guard.CanRelease(&Load{CopiedCount: 5}, getTime(2.9)))
	require.True(t, guard.CanRelease(&Load{CopiedCount: 5}, getTime(3.1)))
}

func TestGuardCountsMoreOldBatchesAsLateHitsBecomeCommon(t *testing.T) {
	guard := newGuard()
	guard.HitReserve = 10 * time.Second
	for index, count := range []int{1, 3, 2, 1} {
		load := Load{LayerCount: 3, UnlistedReplacements: count}
		guard.Releases = append(guard.Releases, &Release{Load: load, LastEchoAt: getTime(float64(2 * index)), HasSpread: true})
	}
	guard.Rates.RecordBatch(1_000_000)
	require.Equal(t, Backlog{3}, guard.CountBacklog(0, getTime(9)), "one batch is always counted")
	guard.Rates.RecordHits(100_000, 0)
	require.Equal(t, Backlog{3 + 2}, guard.CountBacklog(0, getTime(9), Load{LayerCount: 3, UnlistedReplacements: 2}))
	guard.Rates.RecordHits(100, 9*time.Second)
	require.Equal(t, Backlog{3 + 2}, guard.CountBacklog(0, getTime(9)))
	guard.Rates.RecordHits(100_000, 9*time.Second)
	require.Equal(t, Backlog{1 + 3 + 2 + 1}, guard.CountBacklog(0, getTime(9)))
}

func TestFewCopiersNeedNoReserveForUnseenSlowLinks(t *testing.T) {
	const peerCount = 5000
	guard := newGuard(&Release{Load: Load{LayerCount: 1, UnlistedReplacements: 1}, LastEchoAt: getTime(0), HasSpread: true})
	for copierCount, expected := range map[int]bool{0: false, 2: true, 100: false} {
		load := Load{LayerCount: 6, Replacements: make([]uint8, peerCount), Copiers: slices.Repeat([]int{7}, copierCount)}
		load.Replacements[7] = 3
		require.Equal(t, expected, guard.CanRelease(&load, getTime(3)))
	}
}

func TestGuardWaitsForMarkerThatASinkRelays(t *testing.T) {
	release := &Release{Load: Load{LayerCount: 1, Replacements: []uint8{1, 1}}, LastEchoAt: getTime(0), HasSpread: true}
	guard := newGuard(release)
	guard.Lateness = 2 * time.Second
	require.Equal(t, Backlog{0, 0, 0}, guard.CountBacklog(2, getTime(4.9)))
	release.AddHit(Hit{0, getTime(2)})
	require.Equal(t, Backlog{0, 1, 0}, guard.CountBacklog(2, getTime(4.9)))
	require.False(t, guard.IsSettled(release, getTime(4.9)))
	require.True(t, guard.IsSettled(release, getTime(5.1)))
}

func TestGuardSpacesLateInjectionsOfDifferentReleases(t *testing.T) {
	first, second := &Release{LastEchoAt: getTime(0)}, &Release{LastEchoAt: getTime(2)}
	guard := newGuard(first, second)
	require.False(t, guard.CanExtendRelease(first, getTime(2.9)), "the second release is within the flood window")
	require.True(t, guard.CanExtendRelease(first, getTime(5)))
	require.False(t, guard.CanExtendRelease(second, getTime(5)), "the first release has not spread")
	first.HasSpread, first.LastEchoAt = true, getTime(6)
	require.False(t, guard.CanExtendRelease(second, getTime(6.9)))
	require.True(t, guard.CanExtendRelease(second, getTime(7)))
}

func TestReserveFollowsTheMeasuredTail(t *testing.T) {
	var tail Tail
	settings := &measurement.Settings{AbsenceHorizon: 10 * time.Second, MaxLinkDelay: 3 * time.Second}
	getReserve := func(seconds float64) time.Duration {
		return tail.GetHitReserve(settings, 100, getTime(seconds))
	}
	require.Equal(t, settings.AbsenceHorizon, getReserve(0))
	tail.AgedBatchCount = 1
	require.Equal(t, settings.MaxLinkDelay, getReserve(0))
	tail.AgedRoleCount = 100
	tail.RecordHit(1, 4*time.Second, getTime(0))
	require.Equal(t, 6*time.Second, getReserve(1))
	require.Equal(t, timing.MinHitReserve, getReserve(100), "one batch may have met a stalled connection")
	tail.RecordHit(2, 2*time.Second, getTime(100))
	require.Equal(t, 3*time.Second, getReserve(1000))
}

func TestPathReserveNeedsASparseNetworkWithSlowLinks(t *testing.T) {
	settings := &measurement.Settings{AbsenceHorizon: 10 * time.Second, MaxLinkDelay: 3 * time.Second}
	for name, test := range map[string]struct {
		peerCount int
		tail      Tail
		expected  time.Duration
	}{
		"dense and slow":       {2400, Tail{Outlier: 4 * time.Second}, 0},
		"sparse and slow":      {2400, Tail{Outlier: 4 * time.Second, UnreachedCount: 20}, 8 * time.Second},
		"sparse and fast":      {2400, Tail{Outlier: time.Second, UnreachedCount: 20}, 0},
		"small and unmeasured": {100, Tail{}, 10 * time.Second},
		"small and measured":   {100, Tail{Highest: time.Second, AgedRoleCount: 100}, 2 * time.Second},
	} {
		require.Equal(t, test.expected, test.tail.GetPathReserve(settings, test.peerCount, getTime(0)), name)
	}
}

func TestLedgerGrantsNothingToABlockedPeer(t *testing.T) {
	ledger := Ledger{Limit: 10, IsBlocked: func(peer measurement.PeerIndex) bool { return peer == 1 }}
	require.True(t, ledger.Reserve(0, newReservation(1, 2), getTime(0)))
	require.False(t, ledger.Reserve(1, newReservation(1, 2), getTime(0)))
}
