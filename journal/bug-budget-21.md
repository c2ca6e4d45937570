# budget-21: a sweep that inherits both truncation frames sends no gap frame (fixed)

**Found by** a model-run tester of the maps, on real processes.

**Symptom.** Two default sweeps were each cancelled after 12 s. The third left calibration after 5 s at a budget of 10, and closed 16 links of a hidden peer of limit 5.

**Cause.** Each cancelled sweep had sent one frame. The third took both over as a finished test, but the state of the gap frames belongs to a single sweep. A default sweep after one with `--reused-channels=false` did the same.

**Fix.** The saved state says whether the extended test is complete. Otherwise a default sweep does not take over both frames: it waits for their cooldown, and tests again.

**Rerun.** Seed 32 on real processes closed no link and had only exempt drops, at a budget of 3.

**Cost.** Up to 100 s and a new test, for a sweep that follows such frames.

**Test.** `TestSweepAfterTwoCancellationsSendsGapFrames` (lab/calibrationtest). Without the fix, its seeds close 6, 6 and 9 links.
