# budget-19: the two truncation frames alone close a link (fixed)

**Found by** a model-run tester of the fix of budget-5, on real processes.

**Symptom.** Two hidden peers had flood limits of 8 and 4. One or two links closed before any batch in 7 of 15 runs with slow links, and in 1 of 6 with default delays. f7c0453 did so in 2 of 4.

**Cause**, from the code and the counters. The test assumes one second with drops for each frame on a link. The peer of limit 8 splits a frame, whose rest arrives later on a detour.
The peer of limit 4 drops from both parts, and the other frame gives the third second.

**Fix.** With reused channels, the second frame waits until the first has spread, plus the time for detours, plus 61 s. That time is saved, so it holds across leaders and sweeps.
Without them, gap frames replace the second frame if the first was truncated. They cause no drop at a limit above 1.

A second frame of 3 messages followed by gap frames was tried first. It took too long for `TestHiddenFloodLimitIsFoundAcrossLeaderChanges`, and remains only for when no gap frame can follow.

**Rerun.** On real processes, 3 runs of seed 60 and 1 of seed 49 closed no link in their first 40 to 100 s. Batches still close links on this network if no echo shows the peer of limit 4: see [budget-5](bug-budget-5.md).

**What remains**, by reasoning and without a test. One frame can be split into three parts. With `--reused-channels=false`, a frame can be split although the first had no short echo.

**Cost.** A default sweep's first batch starts at least 70 s after its first frame, which adds up to a minute on networks of under about 40 peers. Without reused channels, a lower limit delayed the first result of this case by about 5 s
(simulated, with the first variant), and a second lower limit gives a budget of 3 instead of its own value.

**Test.** `TestTruncationFramesCloseNoLink` (lab/audittest) fails without the fix on each seed, under both settings.
