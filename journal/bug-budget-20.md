# budget-20: a second hidden flood limit is not tested (fixed)

**Found by** a model-run tester of the fix of [budget-5](bug-budget-5.md), on real processes.

**Symptom.** Two hidden peers had limits of 8 and 4. In 4 runs the budget stayed 8, and 15 or 16 links closed. On two seeds that happened in 2 of 33 runs, and in none of 16 with limits of 10 and 4.

**Cause.** The first short echo of a gap frame ends the extended test, so the other origins are never tried at the lower budget.

**Fix.** The gap frames continue through all origins. After the second frame has measured a limit, each origin with a short echo is repeated at that limit. A further short echo, or a fault that ends the repetition, gives a budget of 3.

If the first frame is truncated, its gap frames use the last channel within the measured limit. One such pass missed the lower peer in 2 of 60 simulated sweeps that found it without the peer of limit 8, probably because the rest of the frame had filled its gap.
All origins are therefore repeated after the second frame.

**Rerun.** Simulated sweeps that closed links within 4 minutes fell from 9 to 3 of 60, before that repetition was added. The same 3 do so with limits of 10 and 4, so they are [budget-5](bug-budget-5.md).
On real processes, seed 11 found the limit of 4 in one run. The other run kept 8 and closed 15 links; that seed also does so without the peer of limit 8.

**Cost.** Only where a lower limit shows: the gap frames no longer end early, and can take twice their usual time.

**Test.** `TestExtendedTestFindsTheLowerOfTwoHiddenFloodLimits` (lab/audittest) fails on each seed without the fix.
