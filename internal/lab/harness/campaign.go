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
	"gossipmap/internal/lab/scenario"
)

// Generators holds the scenario generators of a campaign, by name.
var Generators = map[string]func(seed uint64) *scenario.Scenario{
	"regular":   GenerateScenario,
	"irregular": GenerateIrregularScenario,
	"stress":    GenerateStressScenario,
	"living":    GenerateLivingScenario,
}

// CampaignConfig describes the runs of RunCampaign.
type CampaignConfig struct {
	FirstSeed uint64
	// ParallelCount of the RunCount runs are active at a time.
	RunCount, ParallelCount int
	// GenerateScenario is usually one of Generators.
	GenerateScenario func(seed uint64) *scenario.Scenario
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

// RunScenarios calls runScenario concurrently, with the scenario of each seed.
func (c CampaignConfig) RunScenarios(ctx context.Context, runScenario func(*scenario.Scenario) error) error {
	if c.RunCount < 1 || c.ParallelCount < 1 {
		return fmt.Errorf("run count %d and parallel count %d must be at least 1", c.RunCount, c.ParallelCount)
	}
	var group errgroup.Group
	group.SetLimit(c.ParallelCount)
	for index := 0; index < c.RunCount && ctx.Err() == nil; index++ {
		group.Go(func() error { return runScenario(c.GenerateScenario(c.FirstSeed + uint64(index))) })
	}
	return errors.Join(group.Wait(), context.Cause(ctx))
}

// PrintVerdict writes the line of one run to Console.
func (c CampaignConfig) PrintVerdict(generated *scenario.Scenario, verdict string) {
	fmt.Fprintf(c.Console, "seed %d (%s, %d peers, flood_limit %d): %s\n", generated.Seed,
		generated.Network.Topology.Model, generated.Network.Peers, generated.Network.FloodLimit, verdict)
}

// RunCampaign runs generated scenarios for consecutive seeds. The error joins those
// of the failed runs. The disks of the other runs are removed.
func RunCampaign(ctx context.Context, config CampaignConfig, launch cluster.Launch) error {
	var (
		mutex  sync.Mutex
		totals campaignTotals
	)
	err := config.RunScenarios(ctx, func(generated *scenario.Scenario) error {
		outputPath := filepath.Join(config.OutputDirectory, fmt.Sprint("seed-", generated.Seed))
		report, err := Run(ctx, Config{Scenario: generated, OutputDirectory: outputPath, Console: io.Discard}, launch)

		mutex.Lock()
		defer mutex.Unlock()
		config.PrintVerdict(generated, describeRun(report, err))
		if report != nil {
			totals.addReport(report)
		}
		if err != nil {
			totals.failures = append(totals.failures, fmt.Errorf("%s: %w", outputPath, err))
			return nil
		}
		return os.RemoveAll(filepath.Join(outputPath, stateDirectory))
	})
	if err != nil {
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
