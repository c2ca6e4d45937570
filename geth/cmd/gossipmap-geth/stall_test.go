package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/internal/measurement"
)

// hasDelayableRelease reports whether any node holds the release of a receipt layer, which alone has data.
func (d *deployment) hasDelayableRelease() bool {
	for _, node := range d.network.ListNodes() {
		pending, _ := node.Pool.Content()
		for _, transactions := range pending {
			if len(transactions[0].Data()) > 0 {
				return true
			}
		}
	}
	return false
}

// The stall begins between the release at the origins and the delayed one. It exceeds the test's
// --max-link-stall, so a link can deliver two bursts together.
func TestSweepMapsLinksThatStallInReceiptLayer(t *testing.T) {
	d := newUnmeteredDeployment(t, loadTinyScenario(t), writeGenesis(t, userSecret, userCount), nil)
	d.fundAccounts(t, fundedAccountCount)
	d.startMapper(t)
	d.startTraffic(t)
	stallEnded := make(chan struct{}, 1)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			if d.hasDelayableRelease() {
				time.Sleep(2 * time.Second)
				d.network.StallLinks(20 * time.Second)
				stallEnded <- struct{}{}
				return
			}
		}
	}()
	result, err := d.runSweep()
	require.NoError(t, err)
	require.Equal(t, measurement.OutcomePublished, result.Record.Outcome, result.Record.Reason)
	assert.Len(t, stallEnded, 1)
	d.verifyEvidence(t, result.Record.Snapshot)
	report := d.scoreSnapshot(t, result.Record.Snapshot)
	assert.Empty(t, report.ListBrokenPromises())
	assert.Equal(t, d.config.Network.Links, report.Recall.Stable.Count)
}

// Each stall begins when the first node holds a release, and so before its neighbors have fetched the burst.
func TestDefaultSpacingKeepsBudgetOnStalledLinks(t *testing.T) {
	const stallCount, stallDuration = 5, 24 * time.Second
	d := newDeployment(t, loadTinyScenario(t), writeGenesis(t, userSecret, userCount), nil)
	d.fundAccounts(t, fundedAccountCount)
	d.startMapper(t, "--max-link-stall", newCoordinatorCommand().Flag("max-link-stall").DefValue)
	d.startTraffic(t)
	addresses, err := newKeyring(t, testSecret).ListAddresses(4 * stallCount)
	require.NoError(t, err)
	countReleases := func() (count int) {
		for _, address := range addresses {
			if slices.ContainsFunc(d.network.ListNodes(), func(node *testnet.Node) bool { return node.Pool.PoolNonce(address) > node.Pool.Nonce(address) }) {
				count++
			}
		}
		return count
	}
	go func() { _, _ = d.runSweep() }() // the end of the test cancels it
	for index := range stallCount + 1 {
		earlierCount := countReleases()
		require.Eventually(t, func() bool { return countReleases() > earlierCount }, 3*time.Minute, 50*time.Millisecond)
		if index < stallCount {
			d.network.StallLinks(stallDuration)
		}
	}
	assert.Greater(t, d.network.GetPeakMarkedCount(), defaultBudget/2, "the meter must count the sweep's transactions")
}
