package wallet

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/knownbug"
)

// The paused leader does not poll while the other cluster claims the network.
func TestKnownBugPausedLeaderIgnoresAClusterWithItsSecret(t *testing.T) {
	f := newClaimFixture(t, 6)
	f.addMessages(t, f.prepareSweep(t), 1, 0, 1<<19)
	require.Eventually(t, func() bool {
		return f.wallet.CheckSweep(t.Context()) == nil && !f.wallet.awaitsFirstBatch.Load()
	}, time.Minute, 10*time.Millisecond)
	other, err := New(f.wallet.config, []byte(testSecret))
	require.NoError(t, err)
	other.settlementWait = 0
	_, err = other.PrepareSweep(t.Context())
	require.NoError(t, err)
	err = f.wallet.CheckSweep(t.Context())
	knownbug.RequireSymptom(t, "geth-26", err == nil, "the check after the other cluster's start returned %v", err)
}

// The node gets the sweep's recorded batches during the check, as a restarted node does from its neighbors.
func TestKnownBugOwnBatchesRefuseAResumedSweep(t *testing.T) {
	const batchCount = 6
	f := newClaimFixture(t, 1+batchCount)
	preparation := f.prepareSweep(t)
	resumed, err := New(f.wallet.config, []byte(testSecret))
	require.NoError(t, err)
	keyCounts := map[uint64]int{}
	for channel := range uint64(batchCount) {
		keyCounts[1+channel] = 2
	}
	require.NoError(t, resumed.RecordUsage(preparation, keyCounts))
	resumed.config.QuietTime = time.Minute
	result := make(chan error, 1)
	go func() { result <- resumed.CheckOutage(t.Context(), time.Time{}) }()
	for channel := range uint64(batchCount) {
		f.addMessages(t, preparation, 1+channel, 0, 1<<19)
		require.NoError(t, waitFor(t.Context(), pollInterval))
	}
	err = <-result
	knownbug.RequireSymptom(t, "geth-27", err != nil && strings.Contains(err.Error(), "another cluster has started"), "the outage check returned %v", err)
}
