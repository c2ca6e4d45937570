package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"gossipmap/internal/lab/harness"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/simulator"
	"gossipmap/internal/lab/truth"
	"gossipmap/internal/measurement"
)

// campaignTimeLimit is the virtual time at which a generated sweep counts as stalled. It is the interval at which maps are due.
const campaignTimeLimit = 6 * time.Hour

// simulateCampaign is harness.RunCampaign in virtual time.
func simulateCampaign(ctx context.Context, config harness.CampaignConfig, mapperFlags []string) error {
	if err := os.MkdirAll(config.OutputDirectory, 0o755); err != nil {
		return err
	}
	var (
		mutex    sync.Mutex
		failures []error
		counters truth.Counters
	)
	totals := newAggregate()
	err := config.RunScenarios(ctx, func(generated *scenario.Scenario) error {
		result, err := simulateGenerated(ctx, generated, mapperFlags)
		path := filepath.Join(config.OutputDirectory, fmt.Sprintf("seed-%d.yaml", generated.Seed))

		mutex.Lock()
		defer mutex.Unlock()
		verdict, hasPassed := "promises kept", err == nil
		if err != nil {
			verdict, failures = "FAILED: "+err.Error(), append(failures, fmt.Errorf("%s: %w", path, err))
		}
		if result != nil {
			totals.addResult(result)
			counters.Merge(result.Network)
			for _, sweep := range result.Sweeps {
				verdict += "; " + describeSimulatedSweep(sweep)
				hasPassed = hasPassed && sweep.Score != nil && len(sweep.Score.ListFailures()) == 0
			}
		}
		config.PrintVerdict(generated, verdict)
		if hasPassed {
			return nil
		}
		document, err := generated.Encode()
		return errors.Join(err, os.WriteFile(path, document, 0o644))
	})
	if err != nil {
		return err
	}
	totals.writeSummary(config.Console)
	fmt.Fprintf(config.Console, "%d of %d simulated runs failed. %d flood drops outside the allowance, %d within it, %d disconnects.\n",
		len(failures), config.RunCount, counters.FloodDrops-counters.ExemptFloodDrops, counters.ExemptFloodDrops, counters.FloodDisconnects)
	return errors.Join(failures...)
}

// simulateGenerated returns an error for a broken promise, and for a panic, which thus ends only its own run.
func simulateGenerated(ctx context.Context, generated *scenario.Scenario, mapperFlags []string) (result *simulator.Result, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	simulation := simulateFlags{options: simulator.Options{TimeLimit: campaignTimeLimit, MapperFlags: mapperFlags}}
	result, broken, err := simulation.runSeed(ctx, generated, func(*measurement.Result, *simulator.Sweep) {})
	if len(broken) > 0 {
		err = errors.New(strings.Join(broken, "; "))
	}
	return result, err
}

func describeSimulatedSweep(sweep *simulator.Sweep) string {
	description := fmt.Sprintf("%s after %.0f s", sweep.Outcome, sweep.DurationSeconds)
	if sweep.Score == nil {
		return description + ": " + sweep.Reason
	}
	return strings.Join(append([]string{description}, sweep.Score.ListMissedTargets()...), "; ")
}
