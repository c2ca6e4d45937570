package main

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/score"
	"gossipmap/internal/measurement"
	"gossipmap/internal/serve/export/evidence"
	"gossipmap/snapshot"
)

const smallScenarioPath = "testdata/small.yaml"

var (
	scenarioPath = flag.String("scenario", smallScenarioPath, "scenario of TestSweepMapsNetwork")
	seed         = flag.Uint64("seed", 1, "seed of that scenario")
)

func TestSweepMapsNetwork(t *testing.T) {
	config, err := scenario.Load(*scenarioPath, fmt.Sprint("seed=", *seed))
	require.NoError(t, err)
	d := startDeployment(t, config, defaultAccountCount)

	result, err := d.runSweep()
	require.NoError(t, err)
	require.Equal(t, measurement.OutcomePublished, result.Record.Outcome, result.Record.Reason)
	t.Logf("seed %d: %d nodes and %d links mapped in %.0f s, with %d batches and %d layers", config.Seed, config.Network.Peers,
		config.Network.Links, result.EndedAt.Sub(result.RequestedAt).Seconds(), result.Record.BatchCount, result.Record.LayerCount)

	d.verifyEvidence(t, result.Record.Snapshot)
	report := d.scoreSnapshot(t, result.Record.Snapshot, config)
	t.Logf("false links %d, false absences %d, recall %s, delay coverage %s, median error %.1f ms, median half-width %.1f ms",
		report.FalseLinks.Count, report.FalseAbsences.Count, report.Recall.AtInstant,
		report.Delay.Coverage, report.Delay.MedianErrorMs, report.Delay.MedianHalfWidthMs)
	assert.Zero(t, report.FalseLinks)
	assert.Zero(t, report.FalseAbsences)
	assert.Empty(t, report.ListBrokenPromises())
	assert.GreaterOrEqual(t, report.Recall.AtInstant.GetFraction(), 0.99, "recall")
	if *scenarioPath == smallScenarioPath {
		assert.Equal(t, report.Recall.AtInstant.Total, report.Recall.AtInstant.Count, "links found")
	}
	assert.GreaterOrEqual(t, report.Delay.Coverage.GetFraction(), 0.95, "delay coverage")
}

func (d *deployment) scoreSnapshot(t *testing.T, number uint64, config *scenario.Scenario) *score.Report {
	t.Helper()
	document, err := d.session.DownloadSnapshot(d.ctx, number)
	require.NoError(t, err)
	published, err := snapshot.Decode(document)
	require.NoError(t, err)
	actual, err := d.network.BuildTruth()
	require.NoError(t, err)
	var rows bytes.Buffer
	require.NoError(t, actual.Write(&rows))
	writeArtifact(t, "snapshot.json", document)
	writeArtifact(t, "truth.jsonl", rows.Bytes())
	return score.Evaluate(published, actual, score.Options{Scenario: config})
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
