# sweep-25: a sweep under fast clocks still made the schedule skip its slot

**Found by** a model-run tester of the core, on real processes.

**Symptom.** Clocks that were 5 h fast started the sweep of 06:00 at 01:00, and were corrected. No sweep started at 06:00, and none was recorded as missed.

**Cause.** The fix of [sweep-21](bug-sweep-21.md) ignored the record only while its start was in the future, so it counted again when its slot was due.

**Fix.** Such a record starts the schedule again. The new sweep's record is then the latest.

**Test.** `TestSlotOfASweepUnderFastClocksIsServedAfterTheCorrection` (`internal/leader`) fails without the fix.

**Cost.** One more sweep follows the correction.

**Rerun.** The schedule started again after the correction, and still announced 06:00. The case stepped the clocks while that sweep ran, so it did not show the sweep of 06:00.
