package harness

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"gossipmap/client"
	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/measure"
	"gossipmap/internal/lab/scenario"
	"gossipmap/internal/status"
)

// Run starts a cluster on this machine, runs the scenario's sweeps under its
// faults, scores them and stops the cluster.
//
// The report is nil if the run could not be evaluated. Otherwise the error joins
// the report's failures, and wraps package history's error for each broken promise.
func Run(ctx context.Context, config Config, launch cluster.Launch) (*Report, error) {
	config.Budget = launch.ParseBudget()
	e, err := newExperiment(config)
	if err != nil {
		return nil, err
	}
	defer e.Close()
	e.report.CoreCount = runtime.NumCPU()
	local, ctx, err := cluster.New(ctx, e.output.buildClusterConfig(config.Scenario, launch))
	if err != nil {
		return nil, err
	}
	defer local.Stop()

	if err := e.startCluster(ctx, local); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	var second *secondCluster
	if e.sharesNetwork {
		if second, err = e.startSecondCluster(ctx, config, launch, local); err != nil {
			return nil, err
		}
		defer second.Close()
	}
	stopProcessSampling, stopTrafficSampling := local.StartSampling(), e.startSampling(ctx, local)
	defer time.AfterFunc(config.BusyAt, local.AddBusyProcesses(config.BusyProcessCount)).Stop()
	if config.OwnsProcess {
		runtime.GOMAXPROCS(1)
	}
	e.runSweepsUnderFaults(ctx, local)
	e.processes = stopProcessSampling()
	stopTrafficSampling()
	if config.OwnsProcess {
		runtime.SetDefaultGOMAXPROCS()
	}
	local.StopRole(cluster.RoleBusy)
	if second != nil {
		second.addToReport(&e.report)
	}
	if err := e.evaluateAndStop(ctx, local); err != nil {
		return nil, err
	}
	if config.OwnsProcess {
		e.report.Usage = append(e.report.Usage, cluster.GetOwnUsage())
	}
	return e.finishReport()
}

func (e *experiment) evaluateAndStop(ctx context.Context, local *cluster.Cluster) error {
	local.StopRole(cluster.RoleProber) // completes the logs
	if err := e.evaluateHistory(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), errors.Join(e.report.err, err))
	}
	e.report.addFailure(context.Cause(ctx))
	local.Stop()
	e.report.Usage = local.GetUsage()
	return nil
}

func (o *outputDirectory) buildClusterConfig(s *scenario.Scenario, launch cluster.Launch) cluster.Config {
	return cluster.Config{Launch: launch, Scenario: s, LogDirectory: o.getPath(logDirectory), StateDirectory: o.getPath(stateDirectory)}
}

func (e *experiment) startCluster(ctx context.Context, local *cluster.Cluster) error {
	s := e.scenario
	e.console.printLine("Starting %q with seed %d: %d peers, %d links, %d coordinators, %d probers. Logs: %s",
		s.Name, s.Seed, s.Network.Peers, s.Network.Links, s.Mapper.Coordinators, s.Mapper.Probers, e.output.getPath(logDirectory))
	if err := local.StartAll(ctx, e.output.getPath(scenarioFile)); err != nil {
		return err
	}
	return e.connectToProcesses(ctx, local)
}

func (e *experiment) connectToProcesses(ctx context.Context, local *cluster.Cluster) error {
	err := e.connectToCluster(ctx, Endpoints{
		API: client.Config{URLs: local.APIURLs}, Emulator: local.Emulator, ProberLogPaths: local.ListLogPaths(cluster.RoleProber),
	})
	if err != nil {
		return err
	}
	return e.session.WaitForCoordinators(ctx)
}

// runSweepsUnderFaults ends with every node recovered, so that all coordinators
// take part in the read-back.
func (e *experiment) runSweepsUnderFaults(ctx context.Context, local *cluster.Cluster) {
	faults := e.startInjector(ctx, local)
	firstMessageAt := make(chan time.Time, 1)
	go func() { firstMessageAt <- e.waitForFirstMessage(faults.schedule) }()
	options := measure.SweepOptions{HandleProgress: func(sweep status.Sweep) {
		faults.handleProgress(sweep)
		e.console.showProgress(sweep)
	}}
	for _, fault := range e.scenario.Faults {
		options.ExtraTimeout += fault.Duration
	}
	err := e.runSweeps(ctx, options)
	if !errors.Is(err, measure.ErrUnavailable) || !slices.ContainsFunc(e.scenario.Faults, removesCoordinator) {
		e.report.addFailure(err)
	}
	e.report.Faults, err = faults.revertFaults()
	e.report.addFailure(err)
	intervals := listIntervals(e.results, <-firstMessageAt, e.getLongestExpiry())
	for index, fault := range e.report.Faults {
		e.report.Faults[index].StallSeconds = computeStall(intervals, fault, e.report.Faults)
	}
	e.report.addFailure(e.session.WaitForCoordinators(ctx))
}

// removesCoordinator reports whether fault disables a coordinator permanently,
// which can leave the others without a quorum.
func removesCoordinator(fault scenario.Fault) bool {
	return fault.Duration == 0 && targetsCoordinator(fault) &&
		fault.Action != scenario.ActionSlow && fault.Action != scenario.ActionClockStep
}

func targetsCoordinator(fault scenario.Fault) bool {
	_, isRegion := fault.Target.GetRegion()
	return !isRegion && fault.Target != scenario.TargetProber
}
