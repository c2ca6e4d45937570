package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"gossipmap/internal/evidence"
	"gossipmap/internal/verify"
)

func newVerifyCommand() *cobra.Command {
	var expectedDigest string
	run := func(ctx context.Context, call *invocation) error {
		report, err := verifyEvidence(ctx, call, call.getOptionalArgument())
		if err != nil {
			return err
		}
		call.reportWithdrawal(report.Snapshot, report.Withdrawal)
		if expectedDigest != "" && !strings.EqualFold(expectedDigest, report.EvidenceDigest) {
			report.AddFailure(fmt.Sprintf("the evidence digest is %s, but --digest is %s", report.EvidenceDigest, expectedDigest))
		}
		if _, isRemote := parseSnapshotNumber(call.getOptionalArgument()); report.Verified && !isRemote && expectedDigest == "" {
			fmt.Fprintln(call.stderr, "The archive is consistent but unsigned. Pass --digest to check that it is the published one.")
		}
		if err := printResult(call, report, formatVerification); err != nil || report.Verified {
			return err
		}
		return fmt.Errorf("snapshot %d failed verification: %s", report.Snapshot, report.Reason)
	}
	command := newClientCommand("verify [NUMBER|latest|ARCHIVE]", "Check every link and absence of a snapshot against its observations", cobra.MaximumNArgs(1), run)
	command.Flags().StringVar(&expectedDigest, "digest", "", "evidence digest from a trusted source; it exposes even a self-consistent forgery")
	return command
}

func verifyEvidence(ctx context.Context, call *invocation, reference string) (evidence.Report, error) {
	if number, isRemote := parseSnapshotNumber(reference); isRemote {
		return call.client.VerifySnapshot(ctx, number)
	}
	file, err := os.Open(reference)
	if err != nil {
		return evidence.Report{}, explainOpenError(reference, err)
	}
	report, err := evidence.VerifyArchive(file)
	return report, errors.Join(err, file.Close())
}

func formatVerification(t *table, report evidence.Report) {
	t.addRow("snapshot", report.Snapshot)
	t.addRow("verified", report.Verified)
	t.addRow("proof rules", fmt.Sprintf("version %d (the latest is %d)", report.ProofRulesVersion, verify.RulesVersion))
	t.addRow("links", report.LinkCount)
	t.addRow("observations", report.ObservationCount)
	t.addRow("snapshot SHA-256", report.SnapshotSHA256)
	t.addRow("evidence digest", report.EvidenceDigest)
	formatAssumption(t, report.Assumption)
}
