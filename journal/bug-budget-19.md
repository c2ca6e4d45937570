# budget-19: the two truncation frames alone close a link (open)

**Found by** a model-run tester of the fix of budget-5, on real processes.

**Symptom.** Two hidden peers had flood limits of 8 and 4. One or two links closed before any batch in 7 of 15 runs with slow links, and in 1 of 6 with default delays. f7c0453 did so in 2 of 4.

**Cause**, from the code and the counters. The test assumes one second with drops for each frame on a link. The peer of limit 8 splits a frame, whose rest arrives later on a detour.
The peer of limit 4 drops from both parts, and the other frame gives the third second.

**No fix has been tried.** More than 60 s between the two frames would keep their drops out of one penalty period.

**Test.** `TestKnownBugTruncationFramesCloseALink` (lab/audittest).
