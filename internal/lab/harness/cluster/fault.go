package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gossipmap/internal/lab/harness/process"
	"gossipmap/internal/lab/scenario"
)

// slowRunTime is how long a slowed process runs between two pauses.
const slowRunTime = 10 * time.Millisecond

// Fault is one entry of the scenario's faults. One goroutine calls its methods,
// in the order Prepare, Apply, Revert. Different faults may run concurrently.
type Fault struct {
	cluster    *Cluster
	index      int
	definition scenario.Fault
	targets    []*node
	// reverts has one entry for each target.
	reverts []revertFunc
}

type revertFunc func(ctx context.Context) error

// NewFault returns the fault at index in the scenario.
func (c *Cluster) NewFault(index int) *Fault {
	return &Fault{cluster: c, index: index, definition: c.config.Scenario.Faults[index]}
}

// Prepare copies the disks that restore_old_disk can restore. It does nothing
// for other actions.
func (f *Fault) Prepare() error {
	if f.definition.Action != scenario.ActionRestoreOldDisk {
		return nil
	}
	for _, n := range f.cluster.listCandidates(f.definition.Target) {
		if err := n.copyDisk(f.getOldDiskPath(n)); err != nil {
			return fmt.Errorf("copy the disk of %s: %w", n.name, err)
		}
	}
	return nil
}

// Close removes the copies that Prepare made and Apply did not use.
func (f *Fault) Close() error {
	var failures []error
	for _, n := range f.cluster.listCandidates(f.definition.Target) {
		failures = append(failures, os.RemoveAll(f.getOldDiskPath(n)))
	}
	return errors.Join(failures...)
}

// Apply starts the fault on all of its targets at once, and returns their names.
func (f *Fault) Apply(ctx context.Context, findLeader LeaderFinder) ([]string, error) {
	targets, err := f.selectTargets(ctx, findLeader)
	if err != nil {
		return nil, err
	}
	f.targets, f.reverts = targets, make([]revertFunc, len(targets))
	names := make([]string, len(targets))
	var group errgroup.Group
	for index, n := range targets {
		names[index] = n.name
		n.faultCount.Add(1)
		group.Go(func() (err error) {
			f.reverts[index], err = f.applyAction(ctx, n)
			return err
		})
	}
	return names, group.Wait()
}

// Revert restarts, resumes or heals the targets of a successful Apply.
func (f *Fault) Revert(ctx context.Context) error {
	var group errgroup.Group
	for index, n := range f.targets {
		n.faultCount.Add(-1)
		group.Go(func() error { return f.reverts[index](ctx) })
	}
	return group.Wait()
}

func (f *Fault) applyAction(ctx context.Context, n *node) (revertFunc, error) {
	switch f.definition.Action {
	case scenario.ActionPause:
		n.addPauseCount(1)
		return func(context.Context) error { n.addPauseCount(-1); return nil }, nil
	case scenario.ActionPartition:
		return n.healPartition, n.startPartition(ctx)
	case scenario.ActionSlow:
		return n.startSlowdown(ctx, f.definition.Factor), nil
	case scenario.ActionClockStep:
		return func(context.Context) error { return n.stepClock(-f.definition.Offset) }, n.stepClock(f.definition.Offset)
	default:
		n.endProcess((*process.Process).Kill)
		return func(context.Context) error { return n.restartProcess() }, f.replaceDisk(n)
	}
}

func (f *Fault) replaceDisk(n *node) error {
	if f.definition.Action == scenario.ActionKill {
		return nil
	}
	n.mutex.Lock() // another fault can replace the same disk
	defer n.mutex.Unlock()
	if err := os.RemoveAll(n.getDiskPath()); err != nil || f.definition.Action == scenario.ActionWipeDisk {
		return err
	}
	return os.Rename(f.getOldDiskPath(n), n.getDiskPath())
}

func (f *Fault) getOldDiskPath(n *node) string {
	return fmt.Sprintf("%s.old-%d", n.getDiskPath(), f.index)
}

// startPartition stalls all traffic but a coordinator's HTTP API, so that the
// readers also test the answers of an isolated coordinator.
func (n *node) startPartition(ctx context.Context) error {
	n.partitionMutex.Lock()
	defer n.partitionMutex.Unlock()
	n.gate.Stall()
	if n.role != RoleProber {
		return nil
	}
	return n.cluster.Emulator.StallProbers(ctx, n.name)
}

func (n *node) healPartition(ctx context.Context) error {
	n.partitionMutex.Lock()
	defer n.partitionMutex.Unlock()
	if !n.gate.Resume() || n.role != RoleProber {
		return nil
	}
	return n.cluster.Emulator.ResumeProbers(ctx, n.name)
}

// startSlowdown lets the process run for 1/factor of the time.
func (n *node) startSlowdown(ctx context.Context, factor float64) revertFunc {
	ctx, cancel := context.WithCancel(ctx)
	var cycle sync.WaitGroup
	cycle.Go(func() {
		for ctx.Err() == nil {
			n.addPauseCount(1)
			select {
			case <-time.After(time.Duration((factor - 1) * float64(slowRunTime))):
			case <-ctx.Done():
			}
			n.addPauseCount(-1)
			time.Sleep(slowRunTime)
		}
	})
	return func(context.Context) error {
		cancel()
		cycle.Wait()
		return nil
	}
}
