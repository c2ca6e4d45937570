package harness

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gossipmap/client"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/history"
	"gossipmap/internal/lab/truth"
)

func writeSmallScenario(t *testing.T, faults string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "small.yaml")
	require.NoError(t, os.WriteFile(path, []byte(smallScenario+"faults: "+faults), 0o600))
	return path
}

// startAndWaitForOutput returns the first match of pattern in the command's output.
func startAndWaitForOutput(t *testing.T, command *exec.Cmd, pattern string) string {
	t.Helper()
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if match := regexp.MustCompile(pattern).FindString(lines.Text()); match != "" {
			return match
		}
	}
	require.FailNow(t, "the output ended without a match", pattern)
	return ""
}

func TestRunWritesItsFilesAndServeReopensThem(t *testing.T) {
	programs, outputPath := prepareClusterTest(t)
	run := exec.CommandContext(t.Context(), programs.Lab, "run", writeSmallScenario(t, "[]"), "--output", outputPath, "--seed", "9")
	run.Env = append(os.Environ(), "GOSSIPMAP_CREDENTIALS="+filepath.Join(outputPath, "missing"))
	summary, err := run.CombinedOutput()
	require.NoError(t, err, "%s", summary)
	require.Regexp(t, `Promises: +all kept`, string(summary))

	var report struct {
		Seed         int              `json:"seed"`
		Sweeps       []map[string]any `json:"sweeps"`
		Network      map[string]any   `json:"network"`
		Acknowledged int              `json:"acknowledged_observations"`
		Lost         *int             `json:"lost_observations"`
	}
	document, err := os.ReadFile(filepath.Join(outputPath, "report.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(document, &report))
	require.Equal(t, 9, report.Seed)
	require.Equal(t, new(0), report.Lost)
	require.Subset(t, report.Sweeps[0], map[string]any{"outcome": "published", "reason": "", "snapshot": 1.0, "verified": true})
	require.Subset(t, report.Network, map[string]any{"flood_drops": 0.0, "flood_disconnects": 0.0, "flood_limit": 10.0})
	for _, key := range []string{"duration_seconds", "layer_count", "peak_probes_in_flight"} {
		require.Positive(t, report.Sweeps[0][key], key)
	}
	for _, key := range []string{"peak_connection_rate", "peak_injection_rate", "lag_p99_ms"} {
		require.Positive(t, report.Network[key], key)
	}
	actual, err := truth.ReadFile(filepath.Join(outputPath, "truth.jsonl"))
	require.NoError(t, err)
	require.Len(t, actual.Peers, 60)

	// The score command takes the sweep's period from the report, so that of another year fails.
	snapshotPath, editedPath := filepath.Join(outputPath, "snapshots", "1.json"), filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, os.WriteFile(editedPath, regexp.MustCompile(`_at": "\d{4}`).ReplaceAll(document, []byte(`_at": "2001`)), 0o600))
	summary, err = exec.CommandContext(t.Context(), programs.Lab,
		"score", snapshotPath, filepath.Join(outputPath, "truth.jsonl"), "--report", editedPath).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `FAIL +window errors`, string(summary))

	serve := exec.CommandContext(t.Context(), programs.Lab, "serve", outputPath)
	api := client.Config{URLs: []string{startAndWaitForOutput(t, serve, `http://[\d.:]+`)}}
	reader, err := client.New(api)
	require.NoError(t, err)
	defer reader.Close()
	expected, err := os.ReadFile(snapshotPath)
	require.NoError(t, err)
	served, err := reader.DownloadSnapshot(t.Context(), client.Latest)
	require.NoError(t, err)
	require.Equal(t, expected, served)
	session, err := measure.NewSession(api)
	require.NoError(t, err)
	defer session.Close()
	verification, err := session.VerifySnapshot(t.Context(), 1, append(served, ' '))
	require.NoError(t, err)
	require.False(t, verification.Verified)

	logPaths, err := filepath.Glob(filepath.Join(outputPath, "logs", "p*.log"))
	require.NoError(t, err)
	count, err := CheckAcknowledgements(t.Context(), api, logPaths)
	require.NoError(t, err)
	require.Equal(t, report.Acknowledged, count)
	require.NoError(t, os.WriteFile(logPaths[0], []byte(`{"msg":"observation acknowledged","observation_id":"7-7-p0"}`), 0o600))
	_, err = CheckAcknowledgements(t.Context(), api, logPaths)
	require.ErrorIs(t, err, history.ErrLostObservation)

	require.NoError(t, serve.Process.Signal(syscall.SIGINT))
	require.NoError(t, serve.Wait())
}

func TestNoProcessOutlivesTheHarness(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			programs, outputPath := prepareClusterTest(t)
			scenarioPath := writeSmallScenario(t, "[{at: 0s, action: pause, target: all_coordinators}]")
			run := exec.CommandContext(t.Context(), programs.Lab, "run", scenarioPath, "--output", outputPath)
			// Every descendant inherits the pipe, so it ends when the last one has exited.
			pipeReader, pipeWriter, err := os.Pipe()
			require.NoError(t, err)
			defer pipeReader.Close()
			run.ExtraFiles = []*os.File{pipeWriter}
			startAndWaitForOutput(t, run, "start of pause")
			require.NoError(t, pipeWriter.Close())

			require.NoError(t, run.Process.Signal(signal))
			require.Error(t, run.Wait())
			require.NoError(t, pipeReader.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err = pipeReader.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF)
		})
	}
}

func TestServeOpensASimulationWithItsEvidence(t *testing.T) {
	programs, outputPath := prepareClusterTest(t)
	summary, err := exec.CommandContext(t.Context(), programs.Lab, "simulate", writeSmallScenario(t, "[]"),
		"--set", "mapper={sweeps: 2, sweep_interval: 10s}", "--output", outputPath).CombinedOutput()
	require.NoError(t, err, "%s", summary)
	serve := exec.CommandContext(t.Context(), programs.Lab, "serve", outputPath)
	session, err := measure.NewSession(client.Config{URLs: []string{startAndWaitForOutput(t, serve, `http://[\d.:]+`)}})
	require.NoError(t, err)
	defer session.Close()
	expected, err := os.ReadFile(filepath.Join(outputPath, "snapshots", "2.json"))
	require.NoError(t, err)
	verification, err := session.VerifySnapshot(t.Context(), 2, expected)
	require.NoError(t, err)
	require.True(t, verification.Verified, verification.Reason)
	require.NoError(t, serve.Process.Signal(syscall.SIGINT))
	require.NoError(t, serve.Wait())
}
