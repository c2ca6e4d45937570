package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSimulateThenScore(t *testing.T) {
	executeCommand := func(line string) (string, error) {
		var output strings.Builder
		root := newRootCommand()
		root.SetArgs(strings.Fields(line))
		root.SetOut(&output)
		root.SetErr(&output)
		err := root.ExecuteContext(t.Context())
		return output.String(), err
	}
	t.Chdir(t.TempDir())
	output, err := executeCommand("simulate demo --set network.peers=40 --set network.links=100 --set mapper.sweeps=2 --seed 7 --seeds 2 --progress --verify --output out")
	require.NoError(t, err)
	assert.Contains(t, output, "demo, seed 8, sweep 1: published")
	assert.Regexp(t, `batch=\d+ layers=`, output)
	assert.Contains(t, output, "40 peers, 100 links")
	assert.Regexp(t, `Total: 4 of 4 sweeps published, \d met all map conditions; 0 false links`, output)
	assert.Regexp(t, `whole sweep +0.0 .* p\d \(last in`, output)
	assert.FileExists(t, filepath.Join("out", "seed-8", "timeline.txt"))
	assert.Contains(t, output, "Total instant recall: ")
	assert.Equal(t, []int{0, 1, 4}, []int{computePoissonBound(0), computePoissonBound(0.1), computePoissonBound(1)})
	assert.FileExists(t, filepath.Join("out", "seed-8", "report.json"))

	const scoreSnapshot = "score out/seed-7/snapshots/1.json "
	output, err = executeCommand(scoreSnapshot + "out/seed-7/truth.jsonl --report out/seed-7/report.json")
	require.NoError(t, err)
	assert.Regexp(t, "pass +flood drops", output)

	for line, expected := range map[string]string{
		scoreSnapshot + "out/seed-8/truth.jsonl --json":                               "false links",
		scoreSnapshot + "out/seed-7/report.json":                                      "report.json: truth line 1",
		scoreSnapshot + "out/seed-7/truth.jsonl --report out/seed-7/snapshots/1.json": `no "network" object`,
		"simulate demo --seeds 0":                                                     "--seeds is 0",
		"simulate demo --max-false-links -1":                                          "max_false_links is -1",
		"simulate demo --planner missing":                                             `"missing"`,
		"simulate demo --gap -1s":                                                     "gap (-1s)",
	} {
		_, err := executeCommand(line)
		assert.ErrorContains(t, err, expected, line)
	}
}
