package harness

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/process"
	"gossipmap/internal/lab/scenario"
)

func TestMeasureToleratesAnUnreachableCoordinator(t *testing.T) {
	programs, outputPath := prepareClusterTest(t)
	small := parseSmallScenario(t, "[]")
	local, ctx, err := cluster.New(t.Context(), cluster.Config{
		Launch: cluster.Launch{Programs: programs}, Scenario: small, LogDirectory: outputPath, StateDirectory: outputPath,
	})
	require.NoError(t, err)
	defer local.Stop()
	require.NoError(t, local.StartAll(t.Context(), writeSmallScenario(t, "[]")))
	closedPort, err := process.ReservePort()
	require.NoError(t, err)
	defer closedPort.Close()

	report, err := Measure(ctx, Config{Scenario: small, OutputDirectory: outputPath, Console: t.Output()}, Endpoints{
		API:      client.Config{URLs: append([]string{closedPort.Address}, local.APIURLs...)},
		Emulator: local.Emulator, ProberLogPaths: local.ListLogPaths(cluster.RoleProber),
	})
	require.NoError(t, err)
	requirePublished(t, report)
	require.Positive(t, report.AcknowledgedObservations)
	require.FileExists(t, filepath.Join(outputPath, "snapshots", "1.json"))
}

func TestRunFollowsScheduledSweeps(t *testing.T) {
	config, err := scenario.Parse([]byte(smallScenario), ".", "mapper={sweeps: 2, sweep_interval: 10s, exclusive_channels: false}")
	require.NoError(t, err)
	report, err := runCluster(t, config, cluster.Launch{})
	require.NoError(t, err)
	requirePublished(t, report)
	require.Len(t, report.Sweeps, 2)
	require.Greater(t, report.Sweeps[1].ID, report.Sweeps[0].ID+1, "only a schedule records missed slots")
}
