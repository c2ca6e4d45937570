# budget-20: a second hidden flood limit is not tested (open)

**Found by** a model-run tester of the fix of [budget-5](bug-budget-5.md), on real processes.

**Symptom.** Two hidden peers had limits of 8 and 4. In 4 runs the budget stayed 8, and 15 or 16 links closed. On two seeds that happened in 2 of 33 runs, and in none of 16 with limits of 10 and 4.

**Cause.** The first short echo of a gap frame ends the extended test, so the other origins are never tried at the lower budget.

**No fix has been tried.** The second frame could start a gap channel at the measured limit.

**Test.** `TestKnownBugSecondHiddenFloodLimitIsNotTested` (lab/audittest).
