package harness

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/sweeplog"
	"gossipmap/internal/lab/timeline"
)

// The entries of an output directory.
const (
	// markerFile shows that the other entries belong to a run. It is also the lock.
	markerFile        = ".gossiplab"
	scenarioFile      = "resolved-scenario.yaml"
	reportFile        = "report.json"
	truthFile         = "truth.jsonl"
	historyFile       = "history.json"
	snapshotDirectory = "snapshots"
	logDirectory      = "logs"
	stateDirectory    = "state"
	// secondClusterDirectory is the output directory of the second cluster.
	secondClusterDirectory = "second-cluster"
)

// generatedName matches the snapshots and logs that a run writes.
var generatedName = regexp.MustCompile(`/(\d+\.json|(directory|(c|p|host|busy)\d+)\.log)$`)

// outputDirectory is a locked output directory.
type outputDirectory struct {
	path   string
	marker *os.File
}

// createOutputDirectory removes the output of an earlier run from path. It
// refuses a directory in which it would replace a file of another origin.
func createOutputDirectory(path string) (*outputDirectory, error) {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, fmt.Errorf("create output directory %q: %w", path, err)
	}
	if _, err := os.Stat(filepath.Join(path, markerFile)); err != nil {
		for _, name := range []string{scenarioFile, reportFile, truthFile, historyFile, timeline.FileName, snapshotDirectory, logDirectory, stateDirectory} {
			if _, err := os.Lstat(filepath.Join(path, name)); err == nil {
				return nil, fmt.Errorf("output directory %s contains %s, which gossiplab did not write; choose another directory", path, name)
			}
		}
	}
	output, err := lockOutputDirectory(path, os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := output.resetEntries(); err != nil {
		output.Close()
		return nil, err
	}
	return output, nil
}

func lockOutputDirectory(path string, openFlags int) (*outputDirectory, error) {
	marker, err := os.OpenFile(filepath.Join(path, markerFile), os.O_RDWR|openFlags, 0o644)
	if err != nil {
		return nil, fmt.Errorf("%s is not usable as the output directory of a run: %w", path, err)
	}
	if err := syscall.Flock(int(marker.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		marker.Close()
		return nil, fmt.Errorf("another gossiplab process uses output directory %s: %w", path, err)
	}
	return &outputDirectory{path: path, marker: marker}, nil
}

func (o *outputDirectory) resetEntries() error {
	for _, pattern := range []string{
		reportFile, truthFile, historyFile, timeline.FileName, sweeplog.FileName, stateDirectory, snapshotDirectory + "/*.json", logDirectory + "/*.log",
	} {
		names, _ := fs.Glob(os.DirFS(o.path), pattern) // the patterns are well formed
		for _, name := range names {
			if name != pattern && !generatedName.MatchString(name) {
				continue
			}
			if err := os.RemoveAll(o.getPath(name)); err != nil {
				return err
			}
		}
	}
	for _, name := range []string{snapshotDirectory, logDirectory, stateDirectory} {
		if err := os.MkdirAll(o.getPath(name), 0o755); err != nil {
			return err
		}
	}
	return nil
}

// Close releases the lock.
func (o *outputDirectory) Close() {
	_ = syscall.Flock(int(o.marker.Fd()), syscall.LOCK_UN) // a child between fork and exec shares the descriptor
	_ = o.marker.Close()
}

func (o *outputDirectory) getPath(name string) string { return filepath.Join(o.path, name) }

func (o *outputDirectory) getSnapshotPath(number uint64) string {
	return filepath.Join(o.path, snapshotDirectory, fmt.Sprintf("%d.json", number))
}

func (o *outputDirectory) writeJSON(name string, value any) error {
	document, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", name, err)
	}
	return os.WriteFile(o.getPath(name), append(document, '\n'), 0o644)
}

func (o *outputDirectory) writeScenario(s *scenario.Scenario) error {
	document, err := s.Encode()
	if err != nil {
		return err
	}
	return os.WriteFile(o.getPath(scenarioFile), document, 0o644)
}
