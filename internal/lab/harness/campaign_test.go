package harness

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/scenario"
)

func TestRandomFaultsBreakNoPromise(t *testing.T) {
	programs, outputPath := prepareClusterTest(t)
	var summary strings.Builder
	config := CampaignConfig{
		FirstSeed: 1, RunCount: 4, ParallelCount: 4, GenerateScenario: func(seed uint64) *scenario.Scenario {
			generated := GenerateScenario(seed)
			generated.Mapper.ReusedChannels = false
			return generated
		},
		OutputDirectory: outputPath, Console: io.MultiWriter(&summary, t.Output()),
	}
	require.NoError(t, RunCampaign(t.Context(), config, cluster.Launch{Programs: programs}))
	require.Regexp(t, `0 of 4 runs failed. [1-9]\d* faults applied, [1-9]\d* acknowledgements`, summary.String())
	require.Contains(t, summary.String(), "published snapshot")
}
