package harness

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/lab/harness/measure"
)

// contentionTimeout is how long a sweep may wait for that of the other cluster.
const contentionTimeout = 15 * time.Minute

// secondCluster is an independent mapper on the emulator of a Run. It gets no faults.
type secondCluster struct {
	*experiment
	// ctx ends if one of the processes does.
	ctx       context.Context
	processes *cluster.Cluster
	sweeps    sync.WaitGroup
}

// startSecondCluster returns once the cluster is ready, and requests its sweeps
// config.SecondClusterDelay later.
func (e *experiment) startSecondCluster(ctx context.Context, config Config, launch cluster.Launch, first *cluster.Cluster) (*secondCluster, error) {
	faultless := *config.Scenario
	faultless.Faults = nil
	config.Scenario, config.Console = &faultless, io.Discard
	config.OutputDirectory = filepath.Join(config.OutputDirectory, secondClusterDirectory)
	other, err := newExperiment(config)
	if err != nil {
		return nil, err
	}
	s := &secondCluster{experiment: other}
	s.report.CoreCount = e.report.CoreCount
	if s.processes, s.ctx, err = cluster.New(ctx, s.output.buildClusterConfig(s.scenario, launch)); err != nil {
		other.Close()
		return nil, err
	}
	if err = s.processes.StartOnEmulatorOf(first); err == nil {
		err = s.connectToProcesses(s.ctx, s.processes)
	}
	if err != nil {
		err = cmp.Or(context.Cause(s.ctx), err)
		s.Close()
		return nil, fmt.Errorf("start the second cluster: %w", err)
	}
	s.sweeps.Go(func() {
		select {
		case <-time.After(*config.SecondClusterDelay):
			e.console.printLine("The second cluster requests its first sweep.")
			s.report.addFailure(s.runSweeps(s.ctx, measure.SweepOptions{HandleProgress: s.console.showProgress}))
		case <-s.ctx.Done():
		}
	})
	return s, nil
}

// Close stops the processes and unlocks the output directory.
func (s *secondCluster) Close() {
	s.processes.Stop()
	s.sweeps.Wait()
	s.experiment.Close()
}

// addToReport waits for the cluster's sweeps, and adds their evaluation to report.
func (s *secondCluster) addToReport(report *Report) {
	s.sweeps.Wait()
	err := s.evaluateAndStop(s.ctx, s.processes)
	if err == nil {
		report.SecondCluster, err = s.finishReport()
	}
	if err != nil {
		report.addFailure(fmt.Errorf("second cluster: %w", err))
	}
}
