package cluster

import (
	"fmt"

	"gossipmap/internal/lab/harness/process"
)

// AddBusyProcesses declares count processes that compete for the CPU. The returned function
// starts them, unless they have been stopped. It may run concurrently with other methods.
func (c *Cluster) AddBusyProcesses(count int) (start func()) {
	for index := range count {
		n := c.addNode(fmt.Sprint("busy", index), RoleBusy)
		n.arguments = []string{"-c", "while :; do :; done"}
		n.endProcess((*process.Process).Kill)
	}
	nodes := c.listNodes(RoleBusy)
	return func() {
		for _, n := range nodes {
			if err := n.restartProcess(); err != nil {
				c.cancel(err)
			}
		}
	}
}
