package calibrationtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/status"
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
