package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/status"
)

func newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Show the cluster's status and drain probers",
		newClientCommand("status", "Show the leader, the budget in use and each prober's load", cobra.NoArgs, runClusterStatus),
		newDrainCommand("drain PROBER", "Move all peers away from a prober", true),
		newDrainCommand("undrain PROBER", "Allow peers back on a drained prober", false),
	)
}

func runClusterStatus(ctx context.Context, call *invocation) error {
	cluster, err := call.client.GetCluster(ctx)
	if err != nil {
		return err
	}
	return printResult(call, cluster, formatCluster)
}

func formatCluster(t *table, cluster status.Cluster) {
	budget := cluster.Budget
	t.addRow("leader", fmt.Sprintf("%s (term %d)", cluster.Leader, cluster.Term))
	t.addRow("budget", fmt.Sprintf("%d of %d credits in use, %d layers a batch", budget.CreditsInUse, budget.Limit, budget.LayersPerBatch))
	t.addRow("sweep", describeRunningSweep(cluster.Sweep))
	t.addRow()
	t.addRow("PROBER", "REGION", "STATE", "OWNED", "WITNESSED", "CONNECTIONS", "LAG")
	for _, p := range cluster.Probers {
		t.addRow(p.Name, p.Region, p.State, p.OwnedPeers, p.WitnessedPeers, p.Connections, fmt.Sprintf("%.1f ms", p.LagMilliseconds))
	}
}

func describeRunningSweep(sweep *status.Sweep) string {
	switch {
	case sweep == nil:
		return "none running"
	case sweep.Progress == nil:
		return fmt.Sprint(sweep.ID)
	default:
		return fmt.Sprintf("%d (%s, %.0f%%)", sweep.ID, sweep.Progress.Phase, 100*sweep.Progress.Fraction)
	}
}

func newDrainCommand(usage, summary string, drained bool) *cobra.Command {
	return newClientCommand(usage, summary, cobra.ExactArgs(1), func(ctx context.Context, call *invocation) error {
		name := call.arguments[0]
		if err := call.client.SetProberDrained(ctx, name, drained); err != nil {
			return err
		}
		if drained {
			return call.printMessage("prober %s is draining", name)
		}
		return call.printMessage("prober %s accepts peers", name)
	})
}
