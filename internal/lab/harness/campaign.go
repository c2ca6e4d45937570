package harness

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/lab/harness/cluster"
)

// CampaignConfig describes the runs of RunCampaign.
type CampaignConfig struct {
	FirstSeed uint64
	// ParallelCount of the RunCount runs are active at a time.
	RunCount, ParallelCount int
	// IsIrregular selects GenerateIrregularScenario instead of GenerateScenario.
	IsIrregular bool
	// OutputDirectory gets the subdirectory seed-N for each run.
	OutputDirectory string
	// Console receives one line for each run, and the totals.
	Console io.Writer
}

// campaignTotals are sums over the finished runs.
type campaignTotals struct {
	sweepCount, mapCount, passedMapCount, faultCount, acknowledgedCount, readCount int

	failures []error
}

// RunCampaign runs generated scenarios for consecutive seeds. The error joins those
// of the failed runs. The disks of the other runs are removed.
func RunCampaign(ctx context.Context, config CampaignConfig, launch cluster.Launch) error {
	if config.RunCount < 1 || config.ParallelCount < 1 {
		return fmt.Errorf("run count %d and parallel count %d must be at least 1", config.RunCount, config.ParallelCount)
	}
	var (
		mutex  sync.Mutex
		totals campaignTotals
		group  errgroup.Group
	)
	generateScenario := GenerateScenario
	if config.IsIrregular {
		generateScenario = GenerateIrregularScenario
	}
	group.SetLimit(config.ParallelCount)
	for index := 0; index < config.RunCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			generated := generateScenario(config.FirstSeed + uint64(index))
			outputPath := filepath.Join(config.OutputDirectory, fmt.Sprint("seed-", generated.Seed))
			report, err := Run(ctx, Config{Scenario: generated, OutputDirectory: outputPath, Console: io.Discard}, launch)

			mutex.Lock()
			defer mutex.Unlock()
			fmt.Fprintf(config.Console, "seed %d (%s, %d peers, flood_limit %d): %s\n", generated.Seed,
				generated.Network.Topology.Model, generated.Network.Peers, generated.Network.FloodLimit, describeRun(report, err))
			if report != nil {
				totals.addReport(report)
			}
			if err != nil {
				totals.failures = append(totals.failures, fmt.Errorf("%s: %w", outputPath, err))
				return nil
			}
			return os.RemoveAll(filepath.Join(outputPath, stateDirectory))
		})
	}
	if err := errors.Join(group.Wait(), context.Cause(ctx)); err != nil {
		return err
	}
	fmt.Fprintf(config.Console, "\n%d of %d runs failed. %d faults applied, %d acknowledgements and %d reads checked.\n",
		len(totals.failures), config.RunCount, totals.faultCount, totals.acknowledgedCount, totals.readCount)
	fmt.Fprintf(config.Console, "%d sweeps published %d maps, of which %d meet all map conditions.\n",
		totals.sweepCount, totals.mapCount, totals.passedMapCount)
	return errors.Join(totals.failures...)
}

func describeRun(report *Report, err error) string {
	if err != nil {
		firstLine, _, _ := strings.Cut(err.Error(), "\n")
		return "FAILED: " + firstLine
	}
	parts := []string{"promises kept"}
	for _, sweep := range report.Sweeps {
		parts = append(parts, sweep.describeOutcome())
	}
	parts = append(parts, fmt.Sprintf("emulator lag p99 %.1f ms", report.Network.LagP99Ms))
	return strings.Join(append(parts, report.listMissedConditions()...), "; ")
}

func (t *campaignTotals) addReport(report *Report) {
	t.acknowledgedCount += report.AcknowledgedObservations
	t.readCount += report.SnapshotReads
	t.sweepCount += len(report.Sweeps)
	for _, sweep := range report.Sweeps {
		if sweep.Score == nil {
			continue
		}
		t.mapCount++
		if len(sweep.Score.ListFailures()) == 0 {
			t.passedMapCount++
		}
	}
	for _, fault := range report.Faults {
		if fault.Applied {
			t.faultCount++
		}
	}
}
