# sweep-34: the remaining time omits the first wait for reused channels

**Found by** model-run testers of the maps and of the operator's tools, on real processes.

**Symptom.** Until its first batch, every default sweep stated 740 s remaining, and then over 1,420 s.

**Cause.** The progress added the current round's wait and the later ones. Before the first round, only the engine's estimate has that round's wait, and not during calibration.

**Fix.** The remaining time is at least the lower bound that the check of `--max-window` uses: 1,200 s, and about 1,440 s once an expiry of 60 s is measured.

**Test.** `TestRemainingTimeIncludesEveryWaitBeforeTheFirstBaseline` (lab/calibrationtest).
