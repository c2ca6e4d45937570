# store-21: a burst of administrative writes timed out without a reason

**Found by** a model-run tester of the storage fixes.

**Symptom.** With members 70 ms apart, 13 of 40 concurrent plain drains got 503 "context deadline exceeded". On 6429855 all 40 took 6.0 s.

**Cause.** The fix of store-2 runs one write at a time, with two commits each, and a request has 8 s.

**Fix.** The lower rate is a cost of that fix, and stays. The error now says that the write had no effect and why, and docs/api.md lists the limit.

**Cost.** At that distance about 27 writes fit into one timeout. The commands fail over, and succeeded after 12 s in one run.

**Tests**, failing without the fix: `TestQueuedWriteNamesEarlierWritesAtItsTimeout`.
