package timeline

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// FileName is the entry of an output directory that holds the tables of all sweeps.
const FileName = "timeline.txt"

const megabyte = 1e6

// String returns the total and the limit, a table of the stages, and those of their usage and traffic if these were measured.
func (t *Timeline) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "The sweep took %.1f s, %.2f times the limit of %g s = %s.\n",
		t.Total.EndSeconds, t.Total.EndSeconds/t.Limit.Seconds, t.Limit.Seconds, t.Limit.Derivation)
	stages := append(slices.Clone(t.Stages), t.Total)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "Stage (seconds)\tStart\tEnd\tIn batches\tBatches\tMedian\tSlowest 1%\tMean tail\tHalf done\t90% done\tAll done\tLast prober, and why")
	for _, stage := range stages {
		stage.writeTimes(table)
	}
	if len(t.Total.Usage) > 0 {
		fmt.Fprintln(table, "\nStage\tRole\tUser\tKernel\tRun queue\tDisk\tIdle\tBusiest\tMB to disk")
	}
	for _, stage := range stages {
		stage.writeUsage(table)
	}
	if t.Total.Traffic != nil {
		fmt.Fprintln(table, "\nStage\tMessages a peer\tMB, probers-peers\tMB, among hosts\tMB, probers-coordinators\tMB, Raft")
		for _, stage := range stages {
			stage.writeTraffic(table)
		}
	}
	_ = table.Flush() // a strings.Builder does not fail
	return text.String()
}

func (s *Stage) writeTimes(table io.Writer) {
	fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.0f%%\t", s.Name, s.StartSeconds, s.EndSeconds, 100*s.BatchShare)
	b := s.Batches
	if b == nil {
		fmt.Fprintln(table, "-\t-\t-\t-\t-\t-\t-\t-")
		return
	}
	fmt.Fprintf(table, "%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%s (last in %d); %s\n", b.Count, b.MedianDurationSeconds, b.P99DurationSeconds,
		b.MeanTailSeconds, b.HalfFinishedSeconds, b.MostFinishedSeconds, b.LastFinishedSeconds, b.LastProber, b.LastCount, b.LastCause)
}

func (s *Stage) writeUsage(table io.Writer) {
	label := s.getLabel()
	for _, u := range s.Usage {
		fmt.Fprintf(table, "%s\t%d x %s\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%\t%.1f%%\t%s, %.0f%%\t%.1f\n", label, u.ProcessCount, u.Role,
			100*u.UserShare, 100*u.KernelShare, 100*u.RunQueueShare, 100*u.DiskShare, 100*u.IdleShare, u.Busiest, 100*u.BusiestShare, float64(u.DiskBytes)/megabyte)
		label = ""
	}
}

func (s *Stage) writeTraffic(table io.Writer) {
	fmt.Fprintf(table, "%s\t%.0f", s.getLabel(), s.Traffic.MessagesPerPeer)
	for _, byteCount := range []int64{s.Traffic.PeerBytes, s.Traffic.MeshBytes, s.Traffic.ControlBytes, s.Traffic.RaftBytes} {
		fmt.Fprintf(table, "\t%.1f", float64(byteCount)/megabyte)
	}
	fmt.Fprintln(table)
}

func (s *Stage) getLabel() string { return fmt.Sprintf("%s, from %.0f s", s.Name, s.StartSeconds) }
