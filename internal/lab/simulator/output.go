package simulator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"gossipmap/internal/lab/score"
	"gossipmap/internal/lab/sweeplog"
	"gossipmap/internal/lab/timeline"
	"gossipmap/snapshot"
)

// ListBrokenPromises describes each promise that a sweep broke. A refusal breaks none.
func (r *Result) ListBrokenPromises() []string {
	broken := score.ListBudgetViolations(r.Network)
	for _, sweep := range r.Sweeps {
		if sweep.Score != nil {
			broken = append(broken, sweep.Score.ListBrokenPromises()...)
		}
	}
	slices.Sort(broken)
	return slices.Compact(broken)
}

// WriteSummary prints the outcome and the score of each sweep.
func (r *Result) WriteSummary(writer io.Writer) error {
	for index, sweep := range r.Sweeps {
		fmt.Fprintf(writer, "%s, seed %d, sweep %d: %s after %.1f simulated seconds, %d batches, %d layers, at most %d probes in flight\n",
			r.Scenario, r.Seed, index+1, sweep.Outcome, sweep.DurationSeconds, sweep.BatchCount, sweep.LayerCount, sweep.PeakProbesInFlight)
		fmt.Fprint(writer, sweep.Timeline)
		if sweep.ExtrapolatedSeconds > 0 {
			fmt.Fprintf(writer, "Extrapolated, if the planner's rate is constant: %.0f s (%.1f h) to decide all pairs, of which %d remain\n",
				sweep.ExtrapolatedSeconds, sweep.ExtrapolatedSeconds/3600, sweep.Progress.UndecidedPairs)
		}
		if sweep.Score == nil {
			fmt.Fprintf(writer, "Reason: %s\n", sweep.Reason)
			continue
		}
		coverage := sweep.Snapshot.Coverage
		fmt.Fprintf(writer, "The map states %d undecided pairs. Hidden relays: %s\n",
			coverage.UndecidedPairCount, coverage.HiddenRelayBounds.FormatEstimate(coverage.EstimatedHiddenRelays))
		if err := sweep.Score.WriteSummary(writer); err != nil {
			return err
		}
	}
	return nil
}

// WriteFiles writes report.json, truth.jsonl, timeline.txt, sweeps.zst and snapshots/N.json under outputDirectory.
func (r *Result) WriteFiles(outputDirectory string) error {
	if err := os.MkdirAll(filepath.Join(outputDirectory, "snapshots"), 0o755); err != nil {
		return err
	}
	writeFile := func(name string, content []byte, encodingError error) error {
		if encodingError != nil {
			return fmt.Errorf("encode %s: %w", name, encodingError)
		}
		return os.WriteFile(filepath.Join(outputDirectory, name), content, 0o644)
	}
	var tables bytes.Buffer
	for index, sweep := range r.Sweeps {
		fmt.Fprintf(&tables, "%s, seed %d, sweep %d, simulated. %s\n", r.Scenario, r.Seed, index+1, sweep.Timeline)
		if sweep.Snapshot == nil {
			continue
		}
		document, err := snapshot.Encode(sweep.Snapshot)
		if err := writeFile(fmt.Sprintf("snapshots/%d.json", sweep.SnapshotNumber), document, err); err != nil {
			return err
		}
	}
	var rows bytes.Buffer
	err := r.Truth.Write(&rows)
	if err := writeFile("truth.jsonl", rows.Bytes(), err); err != nil {
		return err
	}
	report, err := json.MarshalIndent(r, "", "  ")
	return cmp.Or(writeFile("report.json", append(report, '\n'), err), writeFile(timeline.FileName, tables.Bytes(), nil),
		sweeplog.WriteFile(filepath.Join(outputDirectory, sweeplog.FileName), r.listLoggedSweeps()))
}

func (r *Result) listLoggedSweeps() []sweeplog.Sweep {
	var logged []sweeplog.Sweep
	for _, record := range r.records {
		entry := sweeplog.Sweep{Record: record}
		for _, sweep := range r.Sweeps {
			if sweep.Snapshot != nil && sweep.SnapshotNumber == record.Snapshot {
				entry.Events = sweep.Events
			}
		}
		logged = append(logged, entry)
	}
	return logged
}
