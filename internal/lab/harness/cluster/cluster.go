// Package cluster runs an emulator, coordinators and probers as separate
// processes on this machine, and applies faults to them.
package cluster

import (
	"cmp"
	"context"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spf13/pflag"

	"gossipmap/internal/lab/emulator"
	"gossipmap/internal/lab/harness/process"
	"gossipmap/internal/lab/scenario"
)

// Config describes a cluster.
type Config struct {
	Launch
	Scenario *scenario.Scenario
	// LogDirectory gets NAME.log for each process, and StateDirectory its disk.
	// Both must exist.
	LogDirectory, StateDirectory string
	// OmitsProxies connects the mapper's processes directly, so that a pause of this process does not reach them.
	// Their connections then have no delay, partition or byte count.
	OmitsProxies bool
}

// Launch describes how processes are started.
type Launch struct {
	Programs Programs
	// CoordinatorFlags are appended to each coordinator's arguments.
	CoordinatorFlags []string
	// Failpoints are active in every mapper process. Like CrashPoint, they require
	// a mapper built with "-tags failpoints".
	Failpoints []string
	// CrashPoint is active in each coordinator until it exits once and is restarted.
	CrashPoint string
}

// ParseBudget returns the budget that CoordinatorFlags set, or 0 if they set none.
func (l Launch) ParseBudget() int {
	flags := pflag.NewFlagSet("coordinator", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	budget, floodLimit := flags.Int("budget", 0, ""), flags.Int("flood-limit", 0, "")
	_ = flags.Parse(l.CoordinatorFlags) // the coordinators report an invalid flag
	return cmp.Or(*budget, *floodLimit)
}

// Cluster owns processes, ports and proxies. A Start method must not run
// concurrently with any other method.
type Cluster struct {
	// Emulator is set by StartAll, and APIURLs by StartCoordinators.
	Emulator *emulator.AdminClient
	APIURLs  []string
	// ControlBytes counts the traffic between probers and coordinators, and RaftBytes that among the coordinators.
	ControlBytes, RaftBytes atomic.Int64

	config       Config
	group        *process.Group
	cancel       context.CancelCauseFunc
	nodes        []*node
	resources    []io.Closer
	directoryURL string
	// controlAddresses are where the coordinators listen for probers.
	controlAddresses []string
	stopOnce         sync.Once
}

// New returns an empty cluster, and a context that is cancelled with a cause if
// a process ends unexpectedly.
func New(ctx context.Context, config Config) (*Cluster, context.Context, error) {
	group, err := process.NewGroup()
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	return &Cluster{config: config, group: group, cancel: cancel}, ctx, nil
}

// Stop ends all processes and releases all ports. It is idempotent.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		c.StopRole(RoleBusy)
		c.StopRole(RoleProber)
		c.StopRole(RoleCoordinator)
		c.cancel(nil) // a host exits by itself when the directory does
		c.StopRole(RoleEmulator)
		c.group.Close()
		for _, resource := range c.resources {
			_ = resource.Close()
		}
	})
}

// StopRole terminates all processes of role, permanently.
func (c *Cluster) StopRole(role Role) {
	var terminations sync.WaitGroup
	for _, n := range c.listNodes(role) {
		terminations.Go(func() {
			n.endProcess(func(p *process.Process) process.Exit { return p.Terminate(terminationTimeout) })
		})
	}
	terminations.Wait()
}

// ListLogPaths returns the log file of each node of role.
func (c *Cluster) ListLogPaths(role Role) []string {
	var paths []string
	for _, n := range c.listNodes(role) {
		paths = append(paths, n.getLogPath())
	}
	return paths
}

// Usage is what the nodes of one role consumed, over all of their restarts.
type Usage struct {
	Role      Role `json:"role"`
	NodeCount int  `json:"node_count"`
	// RestartCount includes the restarts after a crash at Launch.CrashPoint.
	RestartCount int `json:"restart_count"`
	// The totals are sums over the nodes, and the maxima belong to one node.
	TotalCPUSeconds      float64 `json:"total_cpu_seconds"`
	MaxCPUSeconds        float64 `json:"max_cpu_seconds"`
	TotalPeakMemoryBytes int64   `json:"total_peak_memory_bytes"`
	MaxPeakMemoryBytes   int64   `json:"max_peak_memory_bytes"`
}

// GetUsage returns one entry for each role with a node. Call it after Stop.
func (c *Cluster) GetUsage() []Usage {
	usages := []Usage{{Role: RoleCoordinator}, {Role: RoleProber}, {Role: RoleEmulator}, {Role: RoleBusy}}
	for index := range usages {
		usage := &usages[index]
		for _, n := range c.listNodes(usage.Role) {
			cpuSeconds, peakMemoryBytes := 0.0, int64(0)
			for _, exit := range n.exits {
				cpuSeconds += exit.CPUTime.Seconds()
				peakMemoryBytes = max(peakMemoryBytes, exit.PeakMemoryBytes)
			}
			usage.NodeCount++
			usage.RestartCount += max(0, len(n.exits)-1)
			usage.TotalCPUSeconds += cpuSeconds
			usage.MaxCPUSeconds = max(usage.MaxCPUSeconds, cpuSeconds)
			usage.TotalPeakMemoryBytes += peakMemoryBytes
			usage.MaxPeakMemoryBytes = max(usage.MaxPeakMemoryBytes, peakMemoryBytes)
		}
	}
	return slices.DeleteFunc(usages, func(usage Usage) bool { return usage.NodeCount == 0 })
}

// GetOwnUsage returns what this process has consumed since its start.
func GetOwnUsage() Usage {
	own := process.GetOwnUsage()
	return Usage{
		Role: RoleHarness, NodeCount: 1, TotalCPUSeconds: own.CPUTime.Seconds(), MaxCPUSeconds: own.CPUTime.Seconds(),
		TotalPeakMemoryBytes: own.PeakMemoryBytes, MaxPeakMemoryBytes: own.PeakMemoryBytes,
	}
}

func (c *Cluster) listNodes(roles ...Role) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !slices.Contains(roles, n.role) })
}

func (n *node) getLogPath() string {
	return filepath.Join(n.cluster.config.LogDirectory, n.name+".log")
}

func (n *node) getDiskPath() string { return filepath.Join(n.cluster.config.StateDirectory, n.name) }

func (n *node) getClockOffsetPath() string { return n.getDiskPath() + ".clock-offset" }
