package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gossipmap/internal/lab/truth"
)

func TestFloodWindowMatchesCountingEachMessage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(1, 40).Draw(t, "limit")
		meter, limiter, now := NewMeter(limit), Limiter{}, time.Duration(0)
		gaps := rapid.SampledFrom([]time.Duration{0, 1, 10 * time.Millisecond, 250 * time.Millisecond, time.Second - 1})
		var arrivals []time.Duration
		expectedPeak, expectedDropCount := 0, 0
		for range 60 {
			now += gaps.Draw(t, "gap")
			count, expectedAcceptedCount := rapid.IntRange(1, 8).Draw(t, "count"), 0
			for len(arrivals) > 0 && now-arrivals[0] >= time.Second {
				arrivals = arrivals[1:]
			}
			for range count {
				if len(arrivals) < limit {
					expectedAcceptedCount++
				}
				arrivals = append(arrivals, now)
			}
			expectedPeak, expectedDropCount = max(expectedPeak, len(arrivals)), expectedDropCount+count-expectedAcceptedCount
			acceptedCount, _ := meter.AdmitLinkMessages(&limiter, limit, now, count)
			require.Equal(t, expectedAcceptedCount, acceptedCount)
		}
		require.Equal(t, expectedPeak, meter.Counters.PeakConnectionRate)
		require.Equal(t, expectedDropCount, meter.Counters.FloodDrops)
	})
}

func TestDropsInThreeSecondsOfSixtyCloseConnection(t *testing.T) {
	for _, test := range []struct {
		dropSeconds []float64
		isClosed    bool
	}{
		{[]float64{0, 1, 2}, true}, {[]float64{0, 30, 59.9}, true}, {[]float64{0, 30, 60, 89}, true},
		{[]float64{0, 30, 60}, false}, {[]float64{0, 0.5, 0.9, 1, 1.9}, false}, {[]float64{100, 140, 180, 220}, false},
	} {
		meter, limiter := NewMeter(10), Limiter{}
		for index, second := range test.dropSeconds {
			_, mustClose := meter.AdmitLinkMessages(&limiter, 10, time.Duration(second*float64(time.Second)), 11)
			assert.Equal(t, test.isClosed && index == len(test.dropSeconds)-1, mustClose, "%+v", test)
		}
		assert.Equal(t, test.isClosed, meter.Counters.FloodDisconnects == 1, "%+v", test)
	}
}

func TestQueriesHaveSeparateLimitWithSamePenalty(t *testing.T) {
	meter, limiter := NewMeter(10), Limiter{}
	for second := range 3 {
		for index := range 21 {
			isAccepted, mustClose := meter.AdmitQuery(&limiter, time.Duration(second)*time.Second)
			assert.Equal(t, index < 20, isAccepted)
			assert.Equal(t, second == 2 && index == 20, mustClose)
		}
	}
	assert.Equal(t, truth.Counters{FloodDrops: 3, FloodDisconnects: 1, FloodLimit: 10}, meter.Counters)
}

func TestInjectionWindowAcceptsArrivalsOutOfOrder(t *testing.T) {
	meter, injections := Meter{}, Injections{}
	meter.AdmitProberMessages(&Limiter{}, &injections, 10, 500*time.Millisecond, 6)
	meter.AdmitProberMessages(&Limiter{}, &injections, 10, 100*time.Millisecond, 6)
	meter.AdmitProberMessages(&Limiter{}, &injections, 10, 1200*time.Millisecond, 7)
	expected := truth.Counters{PeakConnectionRate: 7, PeakInjectionRate: 13, PeakInjectionExcess: 3, MessageCount: 19, InjectedMessageCount: 19}
	assert.Equal(t, expected, meter.Counters)
}

func TestOnlyOneSecondOfASweepIsExempt(t *testing.T) {
	type burst struct{ sweepNumber, atMs, count int }
	for name, test := range map[string]struct {
		mapperLimit int
		bursts      []burst
		// expected is the exempt drops, the other drops and the peak excess.
		expected [3]int
	}{
		"limit as told":  {6, []burst{{1, 0, 10}}, [3]int{0, 4, 4}},
		"one second":     {10, []burst{{1, 0, 6}, {1, 900, 4}, {1, 1899, 4}}, [3]int{6, 0, 0}},
		"two seconds":    {10, []burst{{1, 0, 10}, {1, 1000, 7}}, [3]int{4, 1, 1}},
		"a minute apart": {10, []burst{{1, 0, 10}, {1, 90_000, 7}}, [3]int{4, 1, 1}},
		"two sweeps":     {10, []burst{{1, 0, 10}, {2, 90_000, 7}}, [3]int{5, 0, 0}},
	} {
		meter, limiter, injections := Meter{MapperLimit: test.mapperLimit}, Limiter{}, Injections{}
		for _, sent := range test.bursts {
			meter.SweepNumber = sent.sweepNumber
			meter.AdmitProberMessages(&limiter, &injections, 6, time.Duration(sent.atMs)*time.Millisecond, sent.count)
		}
		c := meter.Counters
		assert.Equal(t, test.expected, [3]int{c.ExemptFloodDrops, c.FloodDrops - c.ExemptFloodDrops, c.PeakConnectionExcess}, name)
		assert.Equal(t, c.PeakConnectionExcess, c.PeakInjectionExcess, name)
	}
}

func TestOnlyTwoSecondsOfASweepAreExemptOnTheLinksOfAHiddenPeer(t *testing.T) {
	for name, test := range map[string]struct {
		isHidden    bool
		mapperLimit int
		// Each frame has 7 messages and a link of its own. A sweep starts every 100 s.
		arrivalsMs         []int
		expectedOtherDrops int
	}{
		"reachable":     {false, 10, []int{0}, 1},
		"limit as told": {true, 6, []int{0}, 1},
		"two seconds":   {true, 10, []int{500, 2000, 0, 999, 2999}, 0},
		"three seconds": {true, 10, []int{500, 2000, 0, 1000}, 1},
		"over a minute": {true, 10, []int{0, 2000, 90_000}, 1},
		"two sweeps":    {true, 10, []int{0, 2000, 100_000, 102_000}, 0},
	} {
		meter, receiver := Meter{MapperLimit: test.mapperLimit}, Receiver{IsHidden: test.isHidden}
		for _, atMs := range test.arrivalsMs {
			meter.SweepNumber = atMs / 100_000
			meter.AdmitLinkMessages(&Limiter{Receiver: &receiver}, 6, time.Duration(atMs)*time.Millisecond, 7)
		}
		c := meter.Counters
		assert.Len(t, test.arrivalsMs, c.LinkFloodDrops, name)
		assert.Equal(t, test.expectedOtherDrops, c.FloodDrops-c.ExemptFloodDrops, name)
		assert.Equal(t, test.expectedOtherDrops, c.PeakConnectionExcess, name)
	}
}

func TestGateAcceptsFourProbers(t *testing.T) {
	var gate Gate
	for range 4 {
		require.NoError(t, gate.AdmitProber(0, "p0"))
	}
	require.ErrorContains(t, gate.AdmitProber(0, "p1"), "limit of 4")
	gate.ReleaseProber()
	require.NoError(t, gate.AdmitProber(0, "p1"))
}

func TestGateRefusesBannedSenderForTenMinutes(t *testing.T) {
	var gate Gate
	gate.Ban(time.Minute, "p0")
	gate.Ban(2*time.Minute, "p1")
	require.NoError(t, gate.AdmitProber(2*time.Minute, "p2"))
	require.ErrorContains(t, gate.AdmitProber(11*time.Minute-1, "p0"), "flood limit")
	require.NoError(t, gate.AdmitProber(11*time.Minute, "p0"))
}
