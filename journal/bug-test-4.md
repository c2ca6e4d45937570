# test-4: the budget's fault schedules were not deterministic (fixed)

**Found by** the work on [budget-9](bug-budget-9.md).

**Symptom.** One seed of `TestBudgetHoldsOnRandomFaultSchedules` gave different results. Schedule 15 had 30 drops in one of 25 runs, and schedule 180 in 2 of 6.

**Cause.** The clock was virtual, but each path, tick and prober had its own goroutine. All ticks, and all frames of one prober, fall on equal times, at which the Go scheduler chose the order.
The probers also drew their incarnations from the global random source.

**Fix.** One event queue runs the cores of the leader and the probers, and the incarnations follow from the seed. The schedules, limits and assertions are unchanged, and control messages are still encoded.
The prober's daemon, with its goroutines and its spool on disk, is no longer a part of this test. The cluster tests run it.

**Test.** Two runs of the 80 schedules gave equal counts of messages and conflict keys. `TestBudgetHoldsIfTheClockTestUnderstatesAnAsymmetry` now fails reproducibly without its fix, with 28 drops.
