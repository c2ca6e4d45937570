// Package harness runs a scenario on real processes, checks the mapper's promises
// from outside and scores its maps. docs/testing.md describes its use.
//
// Subpackage cluster starts the processes and applies faults. Subpackage measure
// drives and records any running cluster. This package combines them.
package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"gossipmap/client"
	"gossipmap/gossip"
	"gossipmap/internal/lab/emulator"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/lab/timeline"
	"gossipmap/internal/measurement"
)

const emulatorStartTimeout = 5 * time.Minute

// Config is what Run and Measure have in common.
type Config struct {
	Scenario        *scenario.Scenario
	OutputDirectory string
	// Budget is the coordinators' --budget, or 0 for mapper.flood_limit. Run derives it.
	Budget int
	// Console receives the progress and the summary.
	Console io.Writer

	// Only Run uses the other fields. Their times count from the first sweep request.

	// OwnsProcess lets Run report the usage of this process, and limit it to one scheduler
	// thread during the sweeps. The proxies then wake no further thread for each message.
	OwnsProcess bool
	// SecondClusterDelay, if set, is when an independent mapper requests a sweep of the same network.
	SecondClusterDelay *time.Duration
	// BusyProcessCount processes compete for the CPU from BusyAt until the sweeps end.
	BusyProcessCount int
	BusyAt           time.Duration
}

// Endpoints identify a running cluster.
type Endpoints struct {
	API      client.Config
	Emulator *emulator.AdminClient
	// ProberLogPaths are the logs whose acknowledgements are read back.
	ProberLogPaths []string
}

// experiment is the state of one Run or Measure.
type experiment struct {
	scenario  *scenario.Scenario
	budget    int
	output    *outputDirectory
	console   *console
	endpoints Endpoints
	session   *measure.Session
	// sharesNetwork is true if two clusters map the network.
	sharesNetwork bool
	// stopReaders is set with session.
	stopReaders   func()
	results       []measure.SweepResult
	report        Report
	proberRegions map[string]string
	// processes is set by Run.
	processes []timeline.Process
	traffic   []timeline.Sample
}

// Measure runs and scores the scenario's sweeps on a cluster that is already
// running. It applies no faults. The error is as for Run.
func Measure(ctx context.Context, config Config, endpoints Endpoints) (*Report, error) {
	e, err := newExperiment(config)
	if err != nil {
		return nil, err
	}
	defer e.Close()
	if count := len(config.Scenario.Faults); count > 0 {
		e.console.printLine("The scenario's %d faults are not applied to a cluster that gossiplab did not start.", count)
	}
	if err := e.connectToCluster(ctx, endpoints); err != nil {
		return nil, err
	}
	stopSampling := e.startSampling(ctx, nil)
	err = e.runSweeps(ctx, measure.SweepOptions{HandleProgress: e.console.showProgress})
	stopSampling()
	if len(e.results) == 0 || e.results[0].Record.ID == 0 { // no sweep has started
		return nil, err
	}
	e.report.addFailure(err)
	if err := e.evaluateHistory(ctx); err != nil {
		return nil, errors.Join(e.report.err, err)
	}
	return e.finishReport()
}

func newExperiment(config Config) (*experiment, error) {
	output, err := createOutputDirectory(config.OutputDirectory)
	if err != nil {
		return nil, err
	}
	if err := output.writeScenario(config.Scenario); err != nil {
		output.Close()
		return nil, err
	}
	return &experiment{
		scenario: config.Scenario, output: output, console: newConsole(config.Console),
		budget: cmp.Or(config.Budget, config.Scenario.GetMapperRules().FloodLimit), sharesNetwork: config.SecondClusterDelay != nil,
		report: Report{FormatVersion: formatVersion, Scenario: config.Scenario.Name, Seed: config.Scenario.Seed},
	}, nil
}

// Close stops the readers and unlocks the output directory.
func (e *experiment) Close() {
	if e.session != nil {
		e.stopReaders()
		e.session.Close()
	}
	e.output.Close()
}

// connectToCluster starts the readers, and waits for the network and all probers.
func (e *experiment) connectToCluster(ctx context.Context, endpoints Endpoints) error {
	session, err := measure.NewSession(endpoints.API)
	if err != nil {
		return err
	}
	e.endpoints, e.session, e.stopReaders = endpoints, session, session.StartReaders(ctx)
	startContext, cancel := context.WithTimeout(ctx, emulatorStartTimeout)
	defer cancel()
	if err := endpoints.Emulator.WaitUntilRunning(startContext); err != nil {
		return fmt.Errorf("wait for the emulator: %w", err)
	}
	if err := session.WaitForProbers(ctx, e.scenario.Mapper.Probers); err != nil {
		return fmt.Errorf("wait for the probers: %w", err)
	}
	e.proberRegions, err = session.GetProberRegions(ctx)
	return err
}

// runSweeps stops at a sweep that it cannot follow to its end, and records that
// sweep as refused, with the error as the reason.
func (e *experiment) runSweeps(ctx context.Context, options measure.SweepOptions) error {
	defer e.session.ReadLatestFromAll(ctx)
	options.Interval = e.scenario.Mapper.SweepInterval
	options.ExtraTimeout += max(0, e.getLongestExpiry()-gossip.ChannelExpiry)
	if e.sharesNetwork {
		options.ExtraTimeout += contentionTimeout
	}
	for range e.scenario.Mapper.Sweeps {
		if err := e.endpoints.Emulator.BeginSweep(ctx); err != nil {
			return fmt.Errorf("announce the sweep to the emulator: %w", err)
		}
		result, err := e.session.RunSweep(ctx, options)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			result.Record.Outcome, result.Record.Reason = measurement.OutcomeRefused, err.Error()
		}
		e.addSweepResult(result)
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *experiment) addSweepResult(result measure.SweepResult) {
	summary := newSweepReport(result)
	e.results, e.report.Sweeps = append(e.results, result), append(e.report.Sweeps, summary)
	e.console.printLine("Sweep %d: %s.", summary.ID, summary.describeOutcome())
}

func (e *experiment) finishReport() (*Report, error) {
	if err := e.output.writeJSON(reportFile, &e.report); err != nil {
		return nil, err
	}
	e.report.writeSummary(e.console.writer, e.output)
	return &e.report, e.report.err
}
