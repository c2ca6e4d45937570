# store-12: A restore under a slow clock can repeat snapshot numbers (open)

Found by an earlier audit, by reasoning. In a test with a virtual clock, a second restore of one backup continues from a lower
number than the first. It was not tried on real processes, because the store reads the machine's clock.

**Cause.** Numbers continue from the Unix time of the restore.

**Fix.** None. Two restores of one backup at the same clock reading have identical inputs, so only a random number could tell them
apart, and that is not ordered. [restore.md](restore.md) compares the alternatives.

**Tests.** `TestKnownBugRestoreUnderASlowClockRepeatsSnapshotNumbers`.

**Rerun.** The bug has no case script.

**Cost.** None.
