package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"gossipmap/internal/platform/knownbug"
)

// Snapshot numbers continue from the Unix time of a restore, which no backup records.
func TestKnownBugRestoreUnderASlowClockRepeatsSnapshotNumbers(t *testing.T) {
	const backupTerm = 7
	getFirstNumber := func(wallTime time.Time) (number int64) {
		synctest.Test(t, func(*testing.T) {
			time.Sleep(time.Until(wallTime))
			number = restoreRecord{Term: reserveRestoredTerm(backupTerm)}.getTime().Unix()
		})
		return number
	}
	firstRestoreAt := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	first, second := getFirstNumber(firstRestoreAt), getFirstNumber(firstRestoreAt.Add(-time.Second))
	knownbug.RequireSymptom(t, "store-12", second <= first, "the first restore continues from snapshot number %d, and the second from %d", first, second)
}
