package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"gossipmap/internal/cli/progress"
	"gossipmap/internal/status"
	"gossipmap/internal/storage/membership"
)

func newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Show the cluster's status and drain probers",
		newClientCommand("status", "Show the coordinators, the schedule, the budget in use and each prober's load", cobra.NoArgs, runClusterStatus),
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
	t.addRow("probers", fmt.Sprintf("%d usable; a sweep requires %d", countUsableProbers(cluster.Probers), cluster.MinProberCount))
	t.addRow("sweep", describeRunningSweep(cluster.Sweep))
	t.addRow("next sweep", describeSchedule(cluster))
	t.addRow("leader's disk", describeDisk(cluster.Disk))
	addOptOutRows(t, cluster.OptOuts)
	t.addRow()
	t.addRow("COORDINATOR", "ADDRESS", "STATE")
	for _, member := range cluster.Coordinators {
		t.addRow(member.Name, member.Address, describeMember(member, cluster.Leader))
	}
	t.addRow()
	t.addRow("PROBER", "REGION", "STATE", "OWNED", "WITNESSED", "CONNECTIONS", "LAG")
	for _, p := range cluster.Probers {
		if p.State == status.ProberUnresponsive {
			t.addRow(p.Name, p.Region, p.State, "-", "-", "-", "-")
			continue
		}
		t.addRow(p.Name, p.Region, p.State, p.OwnedPeers, p.WitnessedPeers, p.Connections, fmt.Sprintf("%.1f ms", p.LagMilliseconds))
	}
	if len(cluster.DialErrors) > 0 {
		t.addRow()
		t.addRow("MISSING CONNECTIONS", "DIAL ERROR")
		for _, cause := range slices.Sorted(maps.Keys(cluster.DialErrors)) {
			t.addRow(cluster.DialErrors[cause], cause)
		}
	}
}

func describeDisk(forecast *membership.DiskForecast) string {
	if forecast == nil {
		return "unknown"
	}
	free := fmt.Sprintf("%.1f GB free", float64(forecast.FreeBytes)/1e9)
	if forecast.DaysUntilFull == nil {
		return free + "; the store does not grow"
	}
	return fmt.Sprintf("%s; full in %.1f days", free, *forecast.DaysUntilFull)
}

func countUsableProbers(probers []status.Prober) (count int) {
	for _, p := range probers {
		if p.State == status.ProberHealthy || p.State == status.ProberOverloaded || p.State == status.ProberFlapping {
			count++
		}
	}
	return count
}

func describeSchedule(cluster status.Cluster) string {
	switch {
	case cluster.SchedulePaused:
		return "paused after a restore, until `gossipmap sweep start`"
	case cluster.SchedulePending:
		return "pending: the new leader is waiting for its probers"
	case cluster.NextSweepAt.IsZero():
		return "none scheduled"
	default:
		return formatTime(cluster.NextSweepAt)
	}
}

func describeMember(member membership.Member, leaderName string) string {
	switch {
	case member.Name == leaderName:
		return "leader"
	case member.Connected:
		return "connected"
	case member.DisconnectedSince.IsZero():
		return "disconnected"
	default:
		return "disconnected since " + formatTime(member.DisconnectedSince)
	}
}

func describeRunningSweep(sweep *status.Sweep) string {
	switch {
	case sweep == nil:
		return "none running"
	case sweep.Progress == nil:
		return fmt.Sprint(sweep.ID)
	default:
		return fmt.Sprintf("%d (%s, %.0f%%%s)", sweep.ID, sweep.Progress.Phase, 100*sweep.Progress.Fraction, progress.FormatTimeLeft(sweep.Progress))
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
