package harness

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/scenario"
)

// clustersPerCore sets the default of -parallel. A small cluster mostly waits for
// its message budget, and uses about 0.3 cores.
const clustersPerCore = 2

// buildPrograms builds both programs, with failpoints, on its first call.
var buildPrograms func() (cluster.Programs, error)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "gossiplab-programs-")
	if err == nil {
		err = flag.Set("test.parallel", fmt.Sprint(clustersPerCore*runtime.GOMAXPROCS(0))) // the command line is parsed later
	}
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	buildPrograms = sync.OnceValues(func() (cluster.Programs, error) {
		build := exec.Command("go", "build", "-buildvcs=false", "-tags", "failpoints", "-o", directory,
			"gossipmap/cmd/gossipmap", "gossipmap/cmd/gossiplab")
		if output, err := build.CombinedOutput(); err != nil {
			return cluster.Programs{}, fmt.Errorf("go build: %w\n%s", err, output)
		}
		return cluster.Programs{Mapper: filepath.Join(directory, "gossipmap"), Lab: filepath.Join(directory, "gossiplab")}, nil
	})
	m.Run()
}

// prepareClusterTest returns the programs and an output directory, which is kept
// if the test fails.
func prepareClusterTest(t *testing.T) (cluster.Programs, string) {
	t.Helper()
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	t.Parallel()
	programs, err := buildPrograms()
	require.NoError(t, err)
	outputPath, err := os.MkdirTemp("", "gossiplab-test-") //nolint:usetesting // t.TempDir would remove the logs of a failure
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("output directory:", outputPath)
		} else {
			require.NoError(t, os.RemoveAll(outputPath))
		}
	})
	return programs, outputPath
}

func runCluster(t *testing.T, s *scenario.Scenario, launch cluster.Launch) (*Report, error) {
	t.Helper()
	config := Config{Scenario: s, Console: t.Output()}
	launch.Programs, config.OutputDirectory = prepareClusterTest(t)
	return Run(t.Context(), config, launch)
}

// smallScenario lowers max_link_delay, because a small network otherwise gets its first batch only
// after 27 s, when most timed faults are over.
const smallScenario = `
name: small
network: {peers: 60, links: 120}
mapper: {probers: 6, max_link_delay: 1500ms, reused_channels: false}
`

// parseSmallScenario adds faults, a YAML list, to smallScenario.
func parseSmallScenario(t *testing.T, faults string) *scenario.Scenario {
	t.Helper()
	parsed, err := scenario.Parse([]byte(smallScenario+"faults: "+faults), ".")
	require.NoError(t, err)
	return parsed
}
