package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryIsMeasuredBesideKeepersAcrossLeaderChanges(t *testing.T) {
	for _, keeperShare := range []float64{0.1, 0.4} {
		for _, term := range []time.Duration{25 * time.Second, 70 * time.Second, 95 * time.Second, 181 * time.Second} {
			t.Run(fmt.Sprint(keeperShare, "/", term), func(t *testing.T) {
				t.Parallel()
				h := newHost(t, fmt.Sprint("seed=", *firstSeed), fmt.Sprintf("network.peer_classes=[{share: %v, channel_expiry: 0s}]", keeperShare))
				h.config.Sweep.Settings.Canaries = true
				h.startSweep()
				h.dialEntries(3 * time.Second)
				for h.network.GetTime() < 7*time.Minute {
					require.NoError(t, h.runFor(term))
					h.replaceLeader()
				}
				require.InDelta(t, 62, h.latest.LongestExpiry.Seconds(), 2)
				for _, peer := range h.network.BuildTruth().Peers {
					require.Equal(t, peer.Rules.ChannelExpirySeconds == 0, h.results[peer.ID].KeepsChannels)
				}
			})
		}
	}
}
