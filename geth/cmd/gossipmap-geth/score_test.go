package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/evidence"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
	"gossipmap/snapshot"
)

// checkMap asserts that the sweep has published a map that verifies and breaks no promise, and returns its score.
func (d *deployment) checkMap(t *testing.T, result measure.SweepResult) (*snapshot.Snapshot, *score.Report) {
	t.Helper()
	record := result.Record
	require.Equal(t, measurement.OutcomePublished, record.Outcome, record.Reason)
	t.Logf("seed %d: %d nodes mapped in %.0f s, with %d gas, and at most %d marked transactions in a second", d.config.Scenario.Seed,
		len(d.network.ListNodes()), result.EndedAt.Sub(result.RequestedAt).Seconds(), record.Cost, d.network.GetPeakMarkedCount())
	d.verifyEvidence(t, record.Snapshot)
	published, report := d.scoreSnapshot(t, record.Snapshot)
	assert.Zero(t, report.FalseLinks)
	assert.Zero(t, report.FalseAbsences)
	assert.Empty(t, report.ListBrokenPromises())
	assert.Greater(t, d.network.GetPeakMarkedCount(), 1, "the meter must count the sweep's transactions")
	return published, report
}

// checkCompleteMap also asserts that the map has every link.
func (d *deployment) checkCompleteMap(t *testing.T, result measure.SweepResult) *snapshot.Snapshot {
	t.Helper()
	published, report := d.checkMap(t, result)
	assert.Equal(t, d.config.Scenario.Network.Links, report.Recall.Stable.Count, "links found")
	return published
}

// checkSettlement waits until the blocks contain reportedGas of the mapper, and asserts that it has no pending transaction then.
func (d *deployment) checkSettlement(t *testing.T, reportedGas uint64) {
	t.Helper()
	addresses, node := listFundedAddresses(t, testSecret), d.getRPCNode()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.Equal(c, reportedGas, node.SumGas(addresses)-d.fundingGas, "mined gas")
		for _, address := range addresses {
			require.Equal(c, node.Pool.Nonce(address), node.Pool.PoolNonce(address))
		}
	}, roundTimeout, 2*time.Second)
}

func (d *deployment) scoreSnapshot(t *testing.T, number uint64) (*snapshot.Snapshot, *score.Report) {
	t.Helper()
	document, err := d.session.DownloadSnapshot(d.ctx, number)
	require.NoError(t, err)
	published, err := snapshot.Decode(document)
	require.NoError(t, err)
	actual := d.network.BuildTruth()
	var rows bytes.Buffer
	require.NoError(t, actual.Write(&rows))
	writeArtifact(t, "snapshot.json", document)
	writeArtifact(t, "truth.jsonl", rows.Bytes())
	closedCount := len(slices.DeleteFunc(slices.Clone(actual.Links), func(link truth.Link) bool { return link.Down.IsZero() }))
	require.True(t, d.config.DropsPeers || closedCount == 0, "%d links have closed", closedCount)
	report := score.Evaluate(published, actual, score.Options{Scenario: d.config.Scenario})
	t.Logf("%d links have closed; false links %d (expected %.2g), false absences %d, recall %s, instant recall %s, quality %+v", closedCount,
		report.FalseLinks.Count, report.ExpectedFalseLinks, report.FalseAbsences.Count, report.Recall.Stable, report.Recall.Instant, published.Quality)
	t.Logf("delay coverage %s, median error %.1f ms, median half-width %.1f ms", report.Delay.Coverage, report.Delay.MedianErrorMs, report.Delay.MedianHalfWidthMs)
	return published, report
}

func (d *deployment) verifyEvidence(t *testing.T, number uint64) {
	t.Helper()
	api, err := client.New(d.api)
	require.NoError(t, err)
	defer api.Close()
	var archive bytes.Buffer
	require.NoError(t, api.DownloadEvidence(d.ctx, number, &archive))
	writeArtifact(t, evidence.GetFileName(number), archive.Bytes())
	report, err := evidence.VerifyArchive(&archive)
	require.NoError(t, err)
	assert.True(t, report.Verified, report.Reason)
}

func writeArtifact(t *testing.T, name string, content []byte) {
	t.Helper()
	require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), name), content, 0o644))
}
