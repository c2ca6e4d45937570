# store-20: a replaced process kept a restored cluster from starting

**Found by** a model-run tester of the fixes of moves and restores.

**Symptom.** A replaced process outlived a restore. It gave its void move to the empty members, which waited at that address, also after restarts.

**Cause.** A member took all moves from any process that dialed it, and an empty one kept them on its disk.

**Fix.** From a process that it has not dialed, a member takes only the move of that process's name. The sender offers it only while it is
connected with a majority or, of two members, has a target and no pending move. An empty member discards its view at each start.

An empty member could also adopt the restore of another cluster's disk, and pass it on. It now takes its term only from a sufficient set of
reports of one cluster. And a member's view gets the cluster ID with the first write, instead of up to 0.9 s later.

**Failed attempt.** At first the sender offered its move if that gave its own address. A process that had moved once, and never learned of
its second move, still redirected the empty members.

**Tests.** `TestReplacedProcessDoesNotRedirectARestoredCluster`, `TestRestartOfAnEmptyMemberDiscardsItsMoves` and
`TestEmptyMemberDoesNotAdoptTheRestoreOfAnotherCluster` fail without the fix. The lead that a process which regains its name waits forever
for a move that it missed did not reproduce with `member replace`: `TestProcessThatRegainsItsNameLearnsTheMovesThatItMissed` passes with and without it.

**Rerun.** `store2-replaced-process-blocks-restore.py` passes.

**Cost.** A member whose addresses are all outdated needs a corrected `--members` if no majority is connected. A query has another optional field; no version rises.
