package calibrationtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/lab/simulator/virtual"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/status"
)

func TestFaultOfManyPeersCostsTheirLinksOnlyIfItLasts(t *testing.T) {
	for reason, faultyCounts := range map[error]map[time.Duration]int{
		virtual.ErrFrameIgnored:    {45 * time.Second: 24, time.Hour: 6},
		virtual.ErrConnectionReset: {45 * time.Second: 8, time.Hour: 6},
	} {
		for duration, faultyCount := range faultyCounts {
			t.Run(fmt.Sprint(reason, "/", duration), func(t *testing.T) {
				t.Parallel()
				cluster := newTestbed(t, fmt.Sprint("seed=", *firstSeed), "network.peers=60", "network.links=200").startCluster("--max-link-delay=1s")
				isFaulty := map[string]bool{}
				for _, entry := range cluster.GetDirectory().Peers[:faultyCount] {
					isFaulty[entry.ID] = true
				}
				cluster.startSweep(status.SweepRequest{})
				cluster.AdvanceTime(20 * time.Second)
				recoveryTime := cluster.GetTime() + duration
				cluster.CheckFrame = func(peerID string, _ []gossip.Message) error {
					if isFaulty[peerID] && cluster.GetTime() < recoveryTime {
						return reason
					}
					return nil
				}
				expected := slices.DeleteFunc(cluster.BuildTruth().Links, func(link truth.Link) bool {
					return duration == time.Hour && (isFaulty[link.A] || isFaulty[link.B])
				})
				require.GreaterOrEqual(t, len(cluster.awaitSnapshot().Links), len(expected))
				requireNoHarm(t, cluster.GetCounters())
			})
		}
	}
}
