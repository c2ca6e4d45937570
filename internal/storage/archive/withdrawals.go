package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"gossipmap/internal/storage/replica"
	"gossipmap/snapshot"
)

const maxReasonBytes = 1024

// ErrInvalidReason means that a withdrawal was refused because of its reason.
var ErrInvalidReason = errors.New("invalid reason")

// WithdrawSnapshot marks snapshot number as withdrawn, or replaces the mark. Its document
// and evidence stay. Only the leader accepts it; the others return replica.ErrNotLeader.
func (a *Archive) WithdrawSnapshot(ctx context.Context, number uint64, withdrawal snapshot.Withdrawal) error {
	if reason := withdrawal.Reason; strings.TrimSpace(reason) == "" || len(reason) > maxReasonBytes || !utf8.ValidString(reason) {
		return fmt.Errorf("%w %.40q: expected UTF-8 text of 1 to %d bytes", ErrInvalidReason, reason, maxReasonBytes)
	}
	if _, err := a.getPublishedManifest(ctx, number); err != nil {
		return err
	}
	writer := Writer{archive: a, term: a.node.GetStatus().Term}
	return writer.commitRecord(ctx, new(replica.Transaction), makeKey(prefixWithdrawal, number), withdrawal)
}

// confirmWithdrawals makes the local withdrawals current, and reports whether it did.
// It does not wait for an election or a catch-up, since snapshots are served without either.
func (a *Archive) confirmWithdrawals(ctx context.Context) bool {
	status := a.node.GetStatus()
	return status.Leader != "" && status.CaughtUp && a.node.AwaitReadIndex(ctx) == nil
}

// addWithdrawal sets manifest.Withdrawal from the local copy.
func (a *Archive) addWithdrawal(manifest *snapshot.Manifest) (err error) {
	manifest.Withdrawal, err = getLocalRecord[snapshot.Withdrawal](a, makeKey(prefixWithdrawal, manifest.Number))
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return annotateError(err, "withdrawal of snapshot %d", manifest.Number)
}
