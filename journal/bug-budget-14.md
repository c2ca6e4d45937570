# budget-14: 32 dead entries with the lowest ids hid another cluster

**Found by** a model-run tester of the budget fixes (`budget2-dead-entries-hide-presence.py`).

**Cause.** Presence messages went to the 32 lowest ids, reachable or not.

**Fix.** They go to the first block of 32 ids that has an available entry.

**Tests.** `TestDeadEntriesWithTheLowestIDsDoNotHideAnotherCluster` fails without the fix.

**Rerun.** 10 messages a second, without a drop.

**Cost.** None.
