package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

// The stall begins between the release at the origins and the delayed one. It outlasts the spacing, so a
// link can deliver two bursts together, which no sender can prevent.
func TestSweepMapsLinksThatStallInReceiptLayer(t *testing.T) {
	d := newUnmeteredDeployment(t, loadTinyScenario(t), writeGenesis(t, userSecret, userCount), nil)
	d.startMapper(t, d.fundAccounts(t, fundedAccountCount)...)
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
