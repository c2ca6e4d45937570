package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	reason := withdrawal.Reason
	if strings.TrimSpace(reason) == "" || len(reason) > maxReasonBytes || !utf8.ValidString(reason) || strings.ContainsFunc(reason, isExcludedFromXML) {
		return fmt.Errorf("%w %.40q: expected UTF-8 text of 1 to %d bytes, without control characters", ErrInvalidReason, reason, maxReasonBytes)
	}
	if _, err := a.getPublishedManifest(ctx, number); err != nil {
		return err
	}
	writer := Writer{archive: a, term: a.node.GetStatus().Term}
	return writer.commitRecord(ctx, new(replica.Transaction), makeKey(prefixWithdrawal, number), withdrawal)
}

// ListWithdrawnManifests returns the manifests that have a withdrawal, in ascending order of number.
func (a *Archive) ListWithdrawnManifests(ctx context.Context) (manifests []snapshot.Manifest, _ error) {
	if err := a.node.AwaitReadIndex(ctx); err != nil {
		return nil, err
	}
	err := a.node.ScanPrefix(prefixWithdrawal, func(key string, _ []byte) error {
		record, err := getLocalRecord[manifestRecord](a, prefixManifest+strings.TrimPrefix(key, prefixWithdrawal))
		if err == nil {
			err = a.addWithdrawal(&record.Manifest)
		}
		manifests = append(manifests, record.Manifest)
		return err
	})
	return manifests, err
}

// confirmWithdrawals makes the local withdrawals current, and reports whether it did.
// A member that lacks both a leader and another member does not delay its readers.
func (a *Archive) confirmWithdrawals(ctx context.Context) bool {
	status := a.node.GetStatus()
	hasLostMember := slices.ContainsFunc(status.Members, func(member replica.Member) bool { return !member.DisconnectedSince.IsZero() })
	return (status.Leader != "" || !hasLostMember) && a.node.AwaitReadIndex(ctx) == nil
}

// isExcludedFromXML reports whether character would prevent an export as GraphML.
func isExcludedFromXML(character rune) bool {
	return character < ' ' && !strings.ContainsRune("\t\n\r", character) || character == 0xfffe || character == 0xffff
}

// addWithdrawal sets manifest.Withdrawal from the local copy.
func (a *Archive) addWithdrawal(manifest *snapshot.Manifest) (err error) {
	manifest.Withdrawal, err = getLocalRecord[snapshot.Withdrawal](a, makeKey(prefixWithdrawal, manifest.Number))
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return annotateError(err, "withdrawal of snapshot %d", manifest.Number)
}
