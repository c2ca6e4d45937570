package calibrationtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/gossip"
	"gossipmap/internal/measurement"
	"gossipmap/internal/status"
	"gossipmap/internal/sweep/calibrate"
)

func TestSweepWhoseCanariesNeverPassIsRefusedWithThatReason(t *testing.T) {
	t.Parallel()
	network := newTestbed(t, "network.peers=80", "network.links=160", "network.peer_classes=[{share: 0.7, channel_expiry: 10s}]")
	cluster := network.startCluster("--max-link-delay=1s", "--max-window=15m")
	cluster.startSweep(status.SweepRequest{})
	record := cluster.awaitOutcome()
	require.Equal(t, measurement.RefusalEvidence, record.ReasonCode, record.Reason)
	require.Contains(t, record.Reason, "the canary test has not passed")
	require.Less(t, record.EndedAt.Sub(record.StartedAt), 10*time.Minute)
}

func TestOnlyListedPeersTripTheCircuitBreaker(t *testing.T) {
	const offlineCount = 33
	for _, isListed := range []bool{true, false} {
		t.Run(fmt.Sprint(isListed), func(t *testing.T) {
			t.Parallel()
			cluster := newTestbed(t).startCluster()
			cluster.startSweep(status.SweepRequest{})
			cluster.AdvanceTime(45 * time.Second)
			for _, entry := range cluster.GetDirectory().Peers[:offlineCount] {
				cluster.RejectProbers(entry.ID)
			}
			if isListed {
				require.Equal(t, calibrate.RefusalCircuitBreaker, cluster.awaitOutcome().ReasonCode)
				return
			}
			cluster.EditDirectory = func(directory gossip.Directory) gossip.Directory {
				directory.Peers = directory.Peers[offlineCount:]
				return directory
			}
			require.NotEmpty(t, cluster.awaitSnapshot().Links)
		})
	}
}
