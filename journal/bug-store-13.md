# store-13: A slow clock pruned observations early

Found by a model-run tester of the core. A leader that was 8 days behind refused a resumed sweep. Its `ended_at` preceded its
start, and the next prune deleted its observations.

**Cause.** The floor at the saved times applied only once the probers had come, and retention compared wall-clock times. Tests
confirmed two leads: a forward step of all clocks pruned early, and leaders that changed within the prune interval of an hour
never pruned.

**Fix.** A resumed sweep has that floor from its first step. Data is pruned only once leaders have also run for the period, which
they save each minute (`leader/retention.go`).

**Tests.** `TestSweepDoesNotEndBeforeItsStartUnderASlowClock`, `TestRetentionLastsItsPeriodAfterAForwardClockStep` and
`TestRetentionEndsAlthoughLeadersChangeOften` failed before.

**Rerun.** `core-early-prune.py`: all 12 observations are readable after 81 s, and the duration is positive.

**Cost.** Time without a leader does not count toward `--retention`, nor does a leader's time since its last save between sweeps.
The leader writes the key `leader/v1/retention` each minute while a period runs.
