# store-17: a restored member formed a second cluster with two replaced processes

**Found by** a model-run tester of the fixes of moves and restores.

**Symptom.** c0 was restored with its original `--members` while the old processes of the moved c1 and c2 ran. Two clusters acknowledged writes,
and the real majority then stopped as if it had been restored.

**Cause.** An undecided store ignored the moves in reports of members without a target, but counted those reports. It also decided at once,
before a more distant majority had reached it.

**Fix.** The exception is deleted: an undecided store merges moves as every member does, and only the decision voids them. If the old machines
run on empty disks, only the majority knows the moves. So the store also waits 5 s before it restores the cluster.

**Limit.** If no process at a configured address knows of a move, and the majority cannot reach the restored member in those 5 s, it restores
the cluster. That member then sees exactly what it sees in an intended restore on other machines, so no rule can refuse one and accept the
other. Requiring the backup on a majority would end the documented restore of one member, and an empty member beside the same two processes
would still create a cluster. `TestKnownBugRestoredMemberFormsASecondClusterWithEmptyProcesses` shows the limit. Replaced processes that kept
their disks have the claims of [store-22](bug-store-22.md), which cover moves by `--members` too.

The backup has the moved addresses, but dialing them does not close the limit. An unreachable majority looks like a destroyed one, for which a restore
must proceed. A reachable one would absorb the documented restore of a copy beside a running original. And a backup can precede the moves.

**Tests.** `TestRestoredMemberDoesNotCountReplacedProcesses` fails without the first part, and
`TestRestoredMemberWaitsForTheQueriesOfARunningMajority` without the second.

**Rerun.** `store2-restored-member-stops-majority.py` passes.

**Cost.** The first start of a restored cluster of three or more takes up to 5 s longer. A member that keeps its old directory can make the
restored one wait for a void address, until that directory is moved away and all restart.
