package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/serve/analysis"
	"gossipmap/internal/serve/finding"
	"gossipmap/snapshot"
)

const (
	notRecorded = "not recorded"
	// headlinePercent selects the broadcast time of a table that has one column for it.
	headlinePercent = 90
	headlineColumn  = "BROADCAST TO 90% (ms)"
)

// analysisFlags holds the flags that the commands for findings share.
type analysisFlags struct {
	options        finding.Options
	attributesPath string
}

func (f *analysisFlags) addSampleFlags(command *cobra.Command, defaultSourceCount int) {
	command.Flags().Uint64Var(&f.options.Seed, "seed", 0, "seed of all random choices")
	command.Flags().IntVar(&f.options.SourceCount, "source-count", defaultSourceCount, "peers sampled as the sources of a broadcast")
}

func (f *analysisFlags) addTrialFlag(command *cobra.Command, defaultTrialCount int) {
	command.Flags().IntVar(&f.options.TrialCount, "trial-count", defaultTrialCount, "random removal orders to average")
}

// loadAnalyzer downloads a snapshot of the cluster, so that no coordinator's limits apply to the computation.
func (f *analysisFlags) loadAnalyzer(ctx context.Context, call *invocation) (*analysis.Analyzer, error) {
	index, err := call.loadLabelledIndex(ctx, f.attributesPath)
	if err != nil {
		return nil, err
	}
	return analysis.NewAnalyzer(index, f.options)
}

func newFindingCommand[Result any](
	name, summary string, flags *analysisFlags, compute func(context.Context, *analysis.Analyzer) (Result, error), format func(*table, Result),
) *cobra.Command {
	return newClientCommand(name+" [NUMBER|latest|FILE]", summary, cobra.MaximumNArgs(1), func(ctx context.Context, call *invocation) error {
		analyzer, err := flags.loadAnalyzer(ctx, call)
		if err != nil {
			return err
		}
		result, err := compute(ctx, analyzer)
		if err != nil {
			return err
		}
		return printResult(call, result, format)
	})
}

// addSelectionFlags requires one of the flags PREFIXpeer and PREFIXattribute.
func addSelectionFlags(command *cobra.Command, selection *finding.Selection, prefix, purpose string) {
	command.Flags().StringArrayVar(&selection.Peers, prefix+"peer", nil, "`ID` of a peer "+purpose+"; repeatable")
	command.Flags().StringArrayVar(&selection.Attributes, prefix+"attribute", nil, "`NAME=VALUE` of the peers "+purpose+"; repeatable")
	command.MarkFlagsOneRequired(prefix+"peer", prefix+"attribute")
}

func formatBasis(t *table, b finding.Basis) {
	t.addRow("snapshot", b.Snapshot)
	if b.Withdrawal.Reason != "" {
		t.addRow("WITHDRAWN", b.Withdrawal.Reason)
	}
	t.addRow("instant", formatTime(b.Instant.Time()))
	t.addRow("network", describeNetwork(b.Provenance))
	t.addRow("software", cmp.Or(b.Provenance.SoftwareVersion, notRecorded))
	t.addRow("grade", strings.Join(append([]string{formatGrade(b.Quality)}, b.Quality.Reasons...), "; "))
	t.addRow("peers", fmt.Sprintf("%d (%d partial; excluded: %d unmeasured entries, %d aliases)",
		b.PeerCount, b.PartialPeerCount, b.ExcludedPeerCount, b.AliasCount))
	t.addRow("hidden peers", fmt.Sprintf("%.0f estimated", b.EstimatedHiddenRelays))
	t.addRow("links", fmt.Sprintf("%d (%d pairs undecided)", b.LinkCount, b.UndecidedPairCount))
}

func formatGrade(quality snapshot.Quality) string { return cmp.Or(string(quality.Grade), "ungraded") }

func describeNetwork(provenance snapshot.Provenance) string {
	name := cmp.Or(provenance.Network, notRecorded)
	if provenance.Simulated {
		return name + " (simulated)"
	}
	return name
}

func formatBroadcast(b finding.Broadcast) string {
	return fmt.Sprintf("%.1f (%.1f to %.1f)", b.MeanMilliseconds, b.MeanLowerMilliseconds, b.MeanUpperMilliseconds)
}

func formatHeadlineBroadcast(times []finding.Broadcast) string {
	for _, broadcast := range times {
		if broadcast.ReachedPercent == headlinePercent {
			return formatBroadcast(broadcast)
		}
	}
	return "-"
}
