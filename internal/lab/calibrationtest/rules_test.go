package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/internal/sweep/calibrate"
)

const mixedClasses = `network.peer_classes=[{share: 0.2, replace_bump_percent: 250},
	{share: 0.1, replace_bump_percent: 1, channel_expiry: 45s}, {share: 0.02, replace_bump_percent: 12, flood_limit: 8, channel_expiry: 90s}]`

func requireNoHarm(t *testing.T, counters truth.Counters) {
	t.Helper()
	require.Zero(t, counters.FloodDrops-counters.ExemptFloodDrops+counters.FloodDisconnects+counters.PeakConnectionExcess+counters.PeakInjectionExcess,
		"%+v", counters)
}

func requireRefusal(t *testing.T, expected measurement.RefusalCode, err error) {
	t.Helper()
	var refusal *measurement.RefusalError
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.Code, refusal.Reason)
}

// requireTrueRules checks that each peer is mapped under one id, with its own rules.
func (h *host) requireTrueRules(t *testing.T) {
	t.Helper()
	requireNoHarm(t, h.network.GetCounters())
	for _, peer := range h.network.BuildTruth().Peers {
		ids, mappedCount := append([]string{peer.ID}, peer.Aliases...), 0
		for _, id := range ids {
			require.Contains(t, h.results, id)
			result := h.results[id]
			if result.AliasOf != nil {
				require.Contains(t, ids, h.config.Roster.Peers[*result.AliasOf].ID)
				continue
			}
			mappedCount++
			require.Equal(t, peer.Rules.ReplaceBumpPercent, result.Rules.ReplaceBumpPercent)
			require.LessOrEqual(t, result.Rules.FloodLimit, peer.Rules.FloodLimit)
			require.LessOrEqual(t, h.latest.Budget, result.Rules.FloodLimit)
			if expiry := result.Rules.ChannelExpiry; expiry != 0 {
				require.GreaterOrEqual(t, expiry.Seconds(), peer.Rules.ChannelExpirySeconds)
			}
		}
		require.Equal(t, 1, mappedCount)
	}
}

func TestMeasuredRulesAreTrue(t *testing.T) {
	for name, test := range map[string]struct {
		overrides                 []string
		budget, shortest, longest int
	}{
		"as configured":  {[]string{"network.peers=1000", "network.links=3000"}, 10, 60, 60},
		"mixed":          {[]string{"network.peers=1000", "network.links=3000", mixedClasses}, 8, 45, 90},
		"wrong settings": {[]string{"network.flood_limit=3", "mapper.flood_limit=100", "mapper.replace_bump_percent=99"}, 3, 60, 60},
		"short expiry":   {[]string{"network.peers=1000", "network.links=3000", "network.channel_expiry=20s"}, 10, 20, 20},
		"long expiry":    {[]string{"network.peers=1000", "network.links=3000", "network.channel_expiry=80s"}, 10, 60, 80},
		"crawled":        {[]string{"network.directory={dead_fraction: 0.6, alias_fraction: 0.5}"}, 10, 60, 60},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, test.overrides...)
			h.dialEntries(0)
			require.NoError(t, h.runFor(time.Duration(test.longest+10)*time.Second))
			h.requireTrueRules(t)
			require.True(t, h.latest.Ready)
			require.Equal(t, test.budget, h.latest.Budget)
			require.InDelta(t, test.shortest-1, h.latest.ShortestExpiry.Seconds(), 1)
			require.InDelta(t, float64(test.longest)+2, h.latest.LongestExpiry.Seconds(), 2)
			counters := h.network.GetCounters()
			require.Equal(t, counters.InjectedMessageCount, counters.MessageCount, "a test message has crossed a link")
		})
	}
}

func TestJitterEstimate(t *testing.T) {
	for _, jitter := range []time.Duration{2 * time.Millisecond, 60 * time.Millisecond} {
		h := newHost(t, fmt.Sprint("network.delay.jitter=", jitter))
		h.dialEntries(0)
		require.NoError(t, h.runFor(15*time.Second))
		require.InEpsilon(t, jitter, h.latest.Jitter, 0.35)
	}
}

func TestLateEntriesLostAnswersAndLeaderChanges(t *testing.T) {
	for seed := range 24 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h := newHost(t, fmt.Sprint("seed=", seed+1), mixedClasses, "network.directory.alias_fraction=0.5", "mapper.flood_limit=12")
			h.answerLossRate = 0.1
			h.dialEntries([]time.Duration{0, 5 * time.Second, 100 * time.Second}[seed%3])
			for range seed % 4 {
				require.NoError(t, h.runFor(time.Duration(h.random.Float64()*float64(3*time.Second))))
				h.replaceLeader()
			}
			require.NoError(t, h.runFor(150*time.Second))
			h.requireTrueRules(t)
			require.NotZero(t, h.latest.LongestExpiry)
		})
	}
}

func TestCancelledSweepsKeepTheFloodCooldown(t *testing.T) {
	for period := 1500 * time.Millisecond; period < 4*time.Second; period += 100 * time.Millisecond {
		h := newHost(t, "network.flood_limit=6", "mapper.flood_limit=10")
		h.dialEntries(0)
		for range time.Minute / period {
			require.NoError(t, h.runFor(period))
			h.startSweep()
		}
		require.LessOrEqual(t, h.network.GetCounters().ExemptSecondCount, 100, "a peer had two seconds with drops")
		require.NoError(t, h.runFor(70*time.Second))
		h.requireTrueRules(t)
	}
}

func TestClaimsThatExpireDuringACooldownAreRepeated(t *testing.T) {
	h := newHost(t, "network.channel_expiry=20s", "network.directory.alias_fraction=0.5")
	h.config.State.FloodIntentAt = h.network.GetWallTime().Add(-25 * time.Second)
	h.startSweep()
	h.dialEntries(30 * time.Second)
	require.NoError(t, h.runFor(100*time.Second))
	h.requireTrueRules(t)
}

func TestUnusableRulesAreRefused(t *testing.T) {
	for override, expected := range map[string]measurement.RefusalCode{
		"network.flood_limit=2":                                    calibrate.RefusalFloodLimit,
		"network.channel_expiry=8s":                                calibrate.RefusalExpiry,
		"network.peer_classes=[{share: 0.01, channel_expiry: 0s}]": calibrate.RefusalExpiry,
	} {
		h := newHost(t, override, "mapper.flood_limit=10")
		h.dialEntries(0)
		requireRefusal(t, expected, h.runFor(6*time.Minute))
		requireNoHarm(t, h.network.GetCounters())
	}
}
