# store-18: one wrong `--members` stopped the two healthy members

**Found by** a model-run tester of the fixes of moves and restores.

**Symptom.** After a move of c2, c0 restarted with a changed but wrong address of c2. c1 and c2 answered 503, even after c0 was stopped.

**Cause.** c2 took the new override of its move as a move, and waited for a report of c0, which did not dial it.

**Fix.** The rule of [store-16](bug-store-16.md): only a new record is a move. A process that the record has replaced is already without a target,
so an override that returns the name to it needs no further step.

**Test.** `TestOutdatedConfigurationOfOneMemberLeavesTheOthersAvailable` fails without the fix.

**Rerun.** `store2-stale-members-halts-majority.py` passes.

**Cost.** None.
