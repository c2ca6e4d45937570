package cluster

import (
	"context"
	"slices"
	"time"

	"gossipmap/internal/lab/timeline"
)

// StartSampling reads the usage of the mapper's and the emulator's processes until stop is called. It reads one
// at a time, so that it does not delay the proxies. The result omits a process that it could never read.
func (c *Cluster) StartSampling() (stop func() []timeline.Process) {
	nodes := slices.Concat(c.listNodes(RoleCoordinator), c.listNodes(RoleProber), c.listNodes(RoleEmulator))
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan []timeline.Process, 1)
	go func() { result <- sampleNodes(ctx, nodes) }()
	return func() []timeline.Process {
		cancel()
		return <-result
	}
}

func sampleNodes(ctx context.Context, nodes []*node) []timeline.Process {
	processes := make([]timeline.Process, len(nodes))
	for index, n := range nodes {
		processes[index].Name, processes[index].Role = n.name, string(n.role)
	}
	ticks := time.Tick(timeline.SamplingInterval / time.Duration(len(nodes)))
	for isLastRound := false; !isLastRound; {
		isLastRound = ctx.Err() != nil
		for index, n := range nodes {
			select {
			case <-ticks:
			case <-ctx.Done():
			}
			n.addSample(&processes[index])
		}
	}
	return slices.DeleteFunc(processes, func(process timeline.Process) bool { return len(process.Samples) == 0 })
}

func (n *node) addSample(sampled *timeline.Process) {
	n.mutex.Lock()
	running := n.process
	n.mutex.Unlock()
	if running == nil {
		return
	}
	sample, err := running.ReadUsage()
	if err == nil {
		sampled.Samples = append(sampled.Samples, sample)
	}
}
