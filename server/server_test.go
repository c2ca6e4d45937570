package server

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gossipmap/protocol"
)

// startCoordinator runs a cluster of one coordinator without probers, and returns the URL of its API.
func startCoordinator(t *testing.T) string {
	directoryPath := filepath.Join(t.TempDir(), "directory.csv")
	require.NoError(t, os.WriteFile(directoryPath, []byte("id,address\n"), 0o600))
	logReader, logWriter := io.Pipe()
	command := NewCoordinatorCommand(protocol.Capabilities{ExpiresChannels: true}, nil)
	command.SetErr(logWriter)
	command.SetArgs([]string{
		"--name=c0", "--members=c0=127.0.0.1:0", "--api-listen=127.0.0.1:0", "--prober-listen=127.0.0.1:0",
		"--sweep-interval=0", "--data-directory", t.TempDir(), "--directory-url", directoryPath,
	})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { logWriter.CloseWithError(command.ExecuteContext(t.Context())) })
	lines := bufio.NewScanner(logReader)
	var entry struct {
		URL string `json:"api_url"`
	}
	for entry.URL == "" && lines.Scan() {
		assert.NoError(t, json.Unmarshal(lines.Bytes(), &entry), lines.Text())
	}
	require.NoError(t, lines.Err())
	group.Go(func() { _, _ = io.Copy(io.Discard, logReader) })
	return entry.URL
}

func listMetricNames(text []byte) []string {
	return regexp.MustCompile(`\bgossipmap_\w+`).FindAllString(string(text), -1)
}

func TestDocumentedMetricsArePresentFromStart(t *testing.T) {
	response, err := http.Get(startCoordinator(t) + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	served, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	page, err := os.ReadFile("../docs/monitoring.md")
	require.NoError(t, err)
	rules, err := os.ReadFile("../deploy/alerts.yaml")
	require.NoError(t, err)

	documented := listMetricNames(regexp.MustCompile(`gossipmap_prober_\w+`).ReplaceAll(page, nil))
	assert.Subset(t, listMetricNames(served), documented)
	assert.Subset(t, documented, listMetricNames(served))
	assert.Subset(t, documented, listMetricNames(rules))
	assert.Contains(t, string(served), `gossipmap_sweeps_total{outcome="refused"} 0`)
	assert.Contains(t, string(served), "gossipmap_map_age_seconds +Inf")
}

func TestAlertRules(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip(err)
	}
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "../deploy/testdata/alerts.yaml").CombinedOutput()
	require.NoError(t, err, string(output))
}

func TestLogLevel(t *testing.T) {
	var options processOptions
	var log strings.Builder
	command := &cobra.Command{}
	command.SetErr(&log)
	options.addFlags(command)
	require.ErrorContains(t, command.ParseFlags([]string{"--log-level=verbose"}), "verbose")
	require.NoError(t, command.ParseFlags([]string{"--log-level=warn"}))
	options.newLogger(command).Info("first")
	options.newLogger(command).Warn("second")
	assert.NotContains(t, log.String(), "first")
	assert.Contains(t, log.String(), "second")
}

func TestDirectoryCommandReportsWhatSweepWouldUse(t *testing.T) {
	path := filepath.Join(t.TempDir(), "peers.csv")
	require.NoError(t, os.WriteFile(path, []byte("key,address,Client\na,h:1,x\nb,h:2,\nc,,\n"), 0o600))
	var output bytes.Buffer
	command := NewDirectoryCommand(protocol.Capabilities{})
	command.SetOut(&output)
	command.SetErr(&output)
	command.SetArgs([]string{path})
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "--directory-fields")
	command.SetArgs([]string{path, "--directory-fields", "id=key"})
	require.NoError(t, command.ExecuteContext(t.Context()))
	require.Regexp(t, `(?s)Peers +2\n.*line 4 has no address.*"client" +1 +"x"`, output.String())
}
