# sweep-28: `next_sweep_at` omits the early start during a sweep

**Found by** a model-run tester of the operator's tools.

**Symptom.** During a scheduled sweep with reused channels it was 06:00:00 instead of 05:48:40 (1 run).

**Cause.** `GetCluster` omitted the lead, and so named the slot of the running sweep.

**Fix.** It names the early start of the following slot.

**Test.** `TestNextSweepIncludesTheEarlyStartDuringASweep` (`internal/leader`) fails without the fix.
