package archive

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"gossipmap/internal/storage/replica"
	"gossipmap/snapshot"
)

const (
	maxReasonBytes = 1024
	// withdrawalReadTimeout bounds the wait for a quorum, without which a snapshot is still served.
	withdrawalReadTimeout = 500 * time.Millisecond
)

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

// awaitWithdrawals makes the local withdrawals current if a quorum answers in time.
func (a *Archive) awaitWithdrawals(ctx context.Context) {
	if status := a.node.GetStatus(); status.Leader != "" {
		readContext, cancel := context.WithTimeout(ctx, withdrawalReadTimeout)
		defer cancel()
		_ = a.node.AwaitReadIndex(readContext)
	}
}

// addWithdrawal sets manifest.Withdrawal from the local copy.
func (a *Archive) addWithdrawal(manifest *snapshot.Manifest) (err error) {
	manifest.Withdrawal, err = getLocalRecord[snapshot.Withdrawal](a, makeKey(prefixWithdrawal, manifest.Number))
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return annotateError(err, "withdrawal of snapshot %d", manifest.Number)
}
