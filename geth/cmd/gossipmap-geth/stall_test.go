package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/geth/testnet"
	"gossipmap/gossip"
)

// Each stall begins when the origins release, and ends within the lead. The hidden relays stand between two nodes without a link.
func TestSweepMapsLinksThatStallAtEachRelease(t *testing.T) {
	const shortDelay, longDelay = 5 * time.Millisecond, 700 * time.Millisecond
	d := newDeployment(t, testnet.Config{Scenario: loadTinyScenario(t), RelayGroups: [][]testnet.Relay{{{shortDelay, longDelay}, {longDelay, shortDelay}}}})
	d.startCluster(t, testSecret, "--max-link-stall=10s")
	waitForResult := d.startSweep()
	for range 2 {
		d.waitForRelease(t)
		d.network.StallLinks(15 * time.Second)
	}
	d.checkCompleteMap(t, waitForResult(t))
}

// The stall outlasts the lead and --max-link-stall. A restarted node has an empty pool, and fetches all pending transactions.
func TestLongStallAndRestartKeepBudget(t *testing.T) {
	d := newTinyDeployment(t)
	d.startCluster(t, testSecret)
	d.startSweep()
	d.waitForRelease(t)
	d.network.StallLinks(24 * time.Second)
	d.waitForRelease(t)
	require.NoError(t, d.network.RestartNode(t.Context(), 1, 0))
	assert.Eventually(t, func() bool { return slices.Contains(listLayerLengths(d.network.GetNode(1)), gossip.CutSequenceCount) }, roundTimeout, 100*time.Millisecond)
}
