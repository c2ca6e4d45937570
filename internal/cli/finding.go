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
	options    finding.Options
	attributes attributeFlags
}

func (f *analysisFlags) addSampleFlags(command *cobra.Command) {
	command.Flags().Uint64Var(&f.options.Seed, "seed", 0, "seed of all random choices")
	command.Flags().IntVar(&f.options.SourceCount, "source-count", analysis.DefaultSourceCount, "peers sampled as the sources of a broadcast")
}

func (f *analysisFlags) addTrialFlag(command *cobra.Command) {
	command.Flags().IntVar(&f.options.TrialCount, "trial-count", analysis.DefaultTrialCount, "random removal orders to average")
}

// loadAnalyzer downloads a snapshot of the cluster, so that no coordinator's limits apply to the computation.
func (f *analysisFlags) loadAnalyzer(ctx context.Context, call *invocation) (*analysis.Analyzer, error) {
	index, err := call.decodeIndex(ctx, call.getOptionalArgument(), snapshot.DecodeWithoutEvidence)
	if err == nil {
		index, err = f.attributes.applyFile(call, index)
	}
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
	formatQuality(t, b.Quality)
	formatAssumption(t, b.Assumption)
	t.addRow("peers", fmt.Sprintf("%d mapped, %d analyzed (%d partial; excluded: %d unmeasured entries, %d aliases)",
		b.MappedPeerCount, b.PeerCount, b.PartialPeerCount, b.ExcludedPeerCount, b.AliasCount))
	if b.SkippedEntryCount+b.OptOutCount > 0 {
		t.addRow("directory", fmt.Sprintf("%d invalid entries skipped, %d opted out", b.SkippedEntryCount, b.OptOutCount))
	}
	t.addRow("hidden peers", b.HiddenRelayBounds.FormatEstimate(b.EstimatedHiddenRelays))
	t.addRow("inferred peers", b.HiddenPeerInference.Describe())
	t.addRow("links", fmt.Sprintf("%d (%d pairs undecided, %d of them uncertain links)", b.LinkCount, b.UndecidedPairCount, b.UncertainLinkCount))
	if len(b.Bounds) > 0 {
		t.addRow("scope", "findings are about the mapped peers and links; the network can have more of both")
	}
}

func formatAssumption(t *table, assumption string) {
	if assumption != "" {
		t.addRow("assumption", assumption)
	}
}

func formatQuality(t *table, quality snapshot.Quality) {
	t.addRow("grade", strings.Join(append([]string{formatGrade(quality)}, quality.Reasons...), "; "))
	if quality.Grade == snapshot.GradeDegraded {
		t.addRow("weakened results", describeWeakenedResults(quality.Weakens))
	}
}

func describeWeakenedResults(kinds []snapshot.ResultKind) string {
	descriptions := map[snapshot.ResultKind]string{
		snapshot.ResultLinks:        "every finding, because a link may be false",
		snapshot.ResultConnectivity: "degrees, components, bridges, cuts, robustness and broadcast times",
		snapshot.ResultChurn:        "peer counts, comparisons and link lifetimes",
		snapshot.ResultDelays:       "link delays and broadcast times",
	}
	texts := make([]string, len(kinds))
	for index, kind := range kinds {
		texts[index] = cmp.Or(descriptions[kind], string(kind))
	}
	return cmp.Or(strings.Join(texts, "; "), "possibly all: the map does not record which")
}

// formatFloat returns at least four significant digits, and no exponent for a large number.
func formatFloat(number float64) string {
	const maxRoundedNumber = 1000
	if number > maxRoundedNumber {
		return fmt.Sprintf("%.0f", number)
	}
	return fmt.Sprintf("%.4g", number)
}

// formatBounded returns value as the statement about the network that bound allows.
func formatBounded(bound finding.Bound, value any) string {
	if number, isFloat := value.(float64); isFloat {
		value = formatFloat(number)
	}
	formats := map[finding.Bound]string{finding.BoundAtMost: "at most %v", finding.BoundAtLeast: "at least %v", finding.BoundMapOnly: "%v (map only)"}
	return fmt.Sprintf(cmp.Or(formats[bound], "%v"), value)
}

func formatGrade(quality snapshot.Quality) string { return cmp.Or(string(quality.Grade), "ungraded") }

func describeNetwork(provenance snapshot.Provenance) string {
	name := cmp.Or(provenance.Network, notRecorded)
	if provenance.Simulated {
		return name + " (simulated)"
	}
	return name
}

// formatBroadcast returns the time to reach a share of all analyzed peers.
func formatBroadcast(bounds map[string]finding.Bound, b finding.Broadcast) string {
	switch all := b.AllPeers; {
	case b.PeerCount == 0:
		return "no peers"
	case all == nil:
		return fmt.Sprintf("no bound (%.1f within the largest component, %d of %d peers)", b.MeanMilliseconds, b.ComponentSize, b.PeerCount)
	case bounds["broadcast"] == finding.BoundAtMost:
		return fmt.Sprintf("at most %.1f (%.1f over mapped links)", all.Upper, all.Estimate)
	default:
		return formatBounded(bounds["broadcast"], fmt.Sprintf("%.1f (%.1f to %.1f)", all.Estimate, all.Lower, all.Upper))
	}
}

func formatHeadlineBroadcast(bounds map[string]finding.Bound, times []finding.Broadcast) string {
	for _, broadcast := range times {
		if broadcast.ReachedPercent == headlinePercent {
			return formatBroadcast(bounds, broadcast)
		}
	}
	return "-"
}
