# budget-13: a resume with a lower budget read an open flood frame as a limit of 3

**Found by** a model-run tester of the budget fixes (`budget2-lower-budget-misreads-flood-frame.py`).

**Cause.** The query covered only the plain messages within the new budget. A longer combined frame has rungs at some of their indexes.

**Fix.** The query includes the next plain message.

**Tests.** `TestOpenFloodFramesDoNotLowerTheBudgetOfAResumedSweep` fails without the fix.

**Rerun.** Budget 5, without a drop.

**Cost.** None.
