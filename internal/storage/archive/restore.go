package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"gossipmap/internal/storage/replica"
	"gossipmap/internal/storage/segment"
)

// Backup writes a consistent, checksummed copy of the whole archive. It is incremental
// with base, the result of ListBackupSegments for an earlier backup.
func (a *Archive) Backup(ctx context.Context, destination io.Writer, base ...segment.Segment) error {
	return a.node.Backup(ctx, destination, base...)
}

// ListBackupSegments verifies backup, and returns the base of an incremental backup that follows it.
func ListBackupSegments(backup io.Reader) ([]segment.Segment, error) {
	return replica.ListBackupSegments(backup)
}

// Restore creates a member's store from the last of backups. Each incremental one must follow its base.
// It refuses a truncated or damaged backup, and a dataDirectory that already contains a store.
func Restore(dataDirectory string, backups ...io.Reader) error {
	return replica.Restore(dataDirectory, backups...)
}

// getNextSnapshotNumber reads the local copy. After a restore, numbers continue from its
// Unix time. A sweep takes more than a second, so no lost snapshot has reached that number.
func (a *Archive) getNextSnapshotNumber() (uint64, error) {
	restoredAt, restoreErr := a.node.GetRestoreTime()
	lastNumber, err := a.getLastNumber(prefixManifest)
	return max(lastNumber+1, uint64(max(0, restoredAt.Unix()))), errors.Join(restoreErr, err)
}

// IsSchedulePaused reports whether the cluster was restored from a backup, and no sweep
// has been requested since. The original cluster may still be measuring the network.
func (a *Archive) IsSchedulePaused(ctx context.Context) (bool, error) {
	resumedRestore, err := getCurrentRecord[time.Time](ctx, a, keyResumedRestore)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return false, err
	}
	restoredAt, err := a.node.GetRestoreTime()
	return restoredAt.After(resumedRestore), err
}

// resumeSchedule adds the change that ends the pause after a restore to transaction.
func (a *Archive) resumeSchedule(transaction *replica.Transaction) error {
	restoredAt, err := a.node.GetRestoreTime()
	if restoredAt.IsZero() {
		return err
	}
	value, err := encodeRecord(restoredAt)
	transaction.Put(keyResumedRestore, value)
	return err
}
