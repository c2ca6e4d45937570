# store-12: A restore under a slow clock can repeat snapshot numbers (open)

Found by an earlier audit, by reasoning. In a test with a virtual clock, a second restore of one backup continues from a lower
number than the first. It was not tried on real processes, because the store reads the machine's clock.

**Cause.** Numbers continue from the Unix time of the restore.

**No fix is possible.** A restore must work when only the backup survives. Two restores of it at the same clock reading then have identical inputs, so their
first numbers have the same distribution, and the second is not higher with a probability of at least a half. [restore.md](restore.md) compares the alternatives. These fail too:

- A floor from the backup's dates or the file's times is the same for both restores.
- A marker beside the data directory, or the probers' last term, need not survive.
- Five further random digits would make a repeated number rare, but not a decrease. That changes every number after a restore, and was not built.

**Tests.** `TestKnownBugRestoreUnderASlowClockRepeatsSnapshotNumbers`.

**Rerun.** The bug has no case script.

**Cost.** None.
