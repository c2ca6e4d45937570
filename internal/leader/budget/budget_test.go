package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
)

func getTime(seconds float64) time.Time {
	return time.Unix(1000, 0).Add(time.Duration(seconds * float64(time.Second)))
}

func TestLedgerReturnsCreditsOneWindowAfterConfirmation(t *testing.T) {
	ledger := NewLedger(10)
	ledger.Reserve(1, 7, 6, getTime(0))
	require.Equal(t, Balance{Available: 4, Unconfirmed: 6}, ledger.GetBalance(7, getTime(20)))
	ledger.Confirm(1, 7, getTime(20))
	require.Equal(t, Balance{Available: 4}, ledger.GetBalance(7, getTime(21)))
	require.Equal(t, 6, ledger.GetPeakUse(getTime(21)))
	require.Equal(t, Balance{Available: 10}, ledger.GetBalance(7, getTime(21.1)))
}

func TestLedgerReservesUnconfirmedCreditsPastTheIdleTimeout(t *testing.T) {
	ledger := NewLedger(10)
	ledger.Reserve(1, 0, 6, getTime(0))
	require.Equal(t, 4, ledger.GetBalance(0, getTime(33)).Available)
	require.Equal(t, 10, ledger.GetBalance(0, getTime(36)).Available)
}

func TestPacerChoosesAShapeWithinEveryLimit(t *testing.T) {
	for limit := MinLimit; limit <= 200; limit++ {
		pacer := NewPacer(limit, 3*time.Second)
		shape := pacer.ChooseShape(limit)
		require.Positive(t, shape.LayerCount)
		require.LessOrEqual(t, 1+shape.LayerCount+shape.SinkRoleLimit, limit)
	}
}

func TestPacerRefusesAShapeAboveTheLimit(t *testing.T) {
	_, ok := NewPacer(10, time.Second).GetReleaseTime(measurement.Shape{LayerCount: 8, SinkRoleLimit: 2})
	require.False(t, ok)
}

func TestPacerSpacesAReleaseFromTheLastEcho(t *testing.T) {
	pacer, shape := NewPacer(10, 3*time.Second), measurement.Shape{LayerCount: 5, SinkRoleLimit: 1}
	release := pacer.AddRelease(shape, getTime(0))
	release.RecordEcho(getTime(7))
	_, ok := pacer.GetReleaseTime(shape)
	require.False(t, ok, "the release has not spread")
	release.Spread = true
	releaseTime, ok := pacer.GetReleaseTime(shape)
	require.True(t, ok)
	require.Equal(t, getTime(7).Add(spacing), releaseTime)
}

func TestPacerWaitsUntilUnsettledSinkRolesFit(t *testing.T) {
	pacer, shape := NewPacer(3, 3*time.Second), measurement.Shape{LayerCount: 1, SinkRoleLimit: 1}
	release := pacer.AddRelease(shape, getTime(0))
	release.Spread = true
	release.RecordHit(getTime(2))
	releaseTime, _ := pacer.GetReleaseTime(shape)
	require.Equal(t, getTime(5).Add(spacing), releaseTime)
}

func TestPacerSpacesLateInjectionsOfDifferentReleases(t *testing.T) {
	pacer, shape := NewPacer(10, 3*time.Second), measurement.Shape{LayerCount: 5, SinkRoleLimit: 1}
	first, second := pacer.AddRelease(shape, getTime(0)), pacer.AddRelease(shape, getTime(2))
	require.False(t, pacer.CanExtendRelease(first, getTime(3)), "the second release is within the flood window")
	require.True(t, pacer.CanExtendRelease(first, getTime(5)))
	require.False(t, pacer.CanExtendRelease(second, getTime(5)), "the first release has not spread")
	first.Spread = true
	first.RecordEcho(getTime(6))
	require.False(t, pacer.CanExtendRelease(second, getTime(7)))
	require.True(t, pacer.CanExtendRelease(second, getTime(8)))
}
