package harness

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"gossipmap/internal/lab/harness/cluster"
	"gossipmap/internal/measurement"
)

const mebibyte = 1 << 20

func (s *SweepReport) describeOutcome() string {
	if s.Outcome != measurement.OutcomePublished {
		return fmt.Sprintf("%s after %.1f s: %s", s.Outcome, s.DurationSeconds, s.Reason)
	}
	return fmt.Sprintf("published snapshot %d in %.1f s (%d layers, up to %d probes in flight)",
		s.Snapshot, s.DurationSeconds, s.LayerCount, s.PeakProbesInFlight)
}

// writeSummary ignores write errors, because report.json holds the same figures.
func (r *Report) writeSummary(writer io.Writer, output *outputDirectory) {
	for _, sweep := range r.Sweeps {
		if sweep.Timeline != nil {
			fmt.Fprintf(writer, "\n%s", sweep.Timeline)
		}
		if sweep.Score != nil {
			fmt.Fprintln(writer)
			_ = sweep.Score.WriteSummary(writer)
			fmt.Fprintf(writer, "  Map time %.1f s, with a median delay error of %.2f ms, at an emulator lag p99 of %.1f ms.\n",
				sweep.DurationSeconds, sweep.Score.Delay.MedianErrorMs, r.Network.LagP99Ms)
		}
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	r.writeFaults(table)
	r.writeUsage(table)
	r.writeVerdicts(table)
	if r.SecondCluster != nil {
		for _, sweep := range r.SecondCluster.Sweeps {
			fmt.Fprintf(table, "Second cluster:\t%s\n", sweep.describeOutcome())
		}
		fmt.Fprintf(table, "Its promises:\t%s\n", r.SecondCluster.describePromises())
	}
	for _, sweep := range r.Sweeps {
		if sweep.Score != nil {
			fmt.Fprintf(table, "Map:\t%s\n", output.getSnapshotPath(sweep.Snapshot))
		}
	}
	fmt.Fprintf(table, "Report:\t%s\n", output.getPath(reportFile))
	_ = table.Flush()
}

func (r *Report) writeFaults(table io.Writer) {
	if len(r.Faults) > 0 {
		fmt.Fprintln(table, "\nFault\tNodes\tStart\tEnd\tProgress stalled")
	}
	for _, fault := range r.Faults {
		fmt.Fprintf(table, "%s %s\t%d\t", fault.Action, fault.Target, len(fault.Nodes))
		if fault.Applied {
			fmt.Fprintf(table, "%.1f s\t%.1f s\t%.1f s\n", fault.StartSeconds, fault.EndSeconds, fault.StallSeconds)
		} else {
			fmt.Fprintln(table, "-\t-\tnot applied")
		}
	}
}

func (r *Report) writeUsage(table io.Writer) {
	if len(r.Usage) == 0 {
		return
	}
	fmt.Fprintln(table, "\nRole\tNodes\tCPU, all\tCPU, highest\tPeak memory, all\tPeak memory, highest")
	var totalCPUSeconds float64
	for _, usage := range r.Usage {
		if usage.Role != cluster.RoleBusy {
			totalCPUSeconds += usage.TotalCPUSeconds
		}
		fmt.Fprintf(table, "%s\t%d\t%.1f s\t%.1f s\t%d MiB\t%d MiB\n", usage.Role, usage.NodeCount,
			usage.TotalCPUSeconds, usage.MaxCPUSeconds, usage.TotalPeakMemoryBytes/mebibyte, usage.MaxPeakMemoryBytes/mebibyte)
	}
	fmt.Fprintf(table, "The whole lab used %.0f CPU-seconds on %d cores.\n", totalCPUSeconds, r.CoreCount)
}

func (r *Report) writeVerdicts(table io.Writer) {
	fmt.Fprintf(table, "\nMessages:\t%.0f for each peer, of which %.0f from probers\n", r.MessagesPerPeer, r.InjectedMessagesPerPeer)
	fmt.Fprintf(table, "Checked:\t%d acknowledged observations (%d lost), %d snapshot reads, %d flood drops\n",
		r.AcknowledgedObservations, r.LostObservations, r.SnapshotReads, r.Network.FloodDrops)
	fmt.Fprintf(table, "Promises:\t%s\n", r.describePromises())
	fmt.Fprintf(table, "Map conditions:\t%s\n", describeFailures(r.listMissedConditions(), "all met", "NOT MET"))
}

func (r *Report) describePromises() string {
	var broken, unchecked []string
	for _, promise := range r.Promises {
		if !promise.Checked {
			unchecked = append(unchecked, promise.Name)
		} else if !promise.Kept {
			broken = append(broken, promise.Name)
		}
	}
	unbrokenText := describeFailures(unchecked, "all kept", "none seen broken, but NOT CHECKED")
	return describeFailures(broken, unbrokenText, "BROKEN")
}

func describeFailures(failures []string, successText, failureText string) string {
	if len(failures) == 0 {
		return successText
	}
	return failureText + ": " + strings.Join(failures, "; ")
}
