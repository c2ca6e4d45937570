# geth-30: a change of leader left a settlement pending until the next sweep

**Found by** reading the code, and reproduced on 5 real nodes with `--max-link-stall 0`.

**Symptom.** Three coordinators were restarted right after a cancellation. Every node still held 32 pending transactions 240 s later, which each new link would fetch ([geth-1](bug-geth-1.md)).

**Cause.** Only the leader that ended a sweep called `FinishSweep`, and only if it had an executor.

**Fix.** A new leader starts the unfinished settlement from the saved usage, and so does one whose resumed sweep ends before it has an executor. Both first wait until no other cluster sweeps.
A restored cluster leaves it to its first sweep.

**Rerun.** The pools were empty 87 s after the restart, and the blocks used exactly the reported gas.

**Cost.** That settlement starts after 150 s by default.

**Tests.** `TestSuccessorRepeatsUnfinishedCleanup` and `TestResumedSweepWithoutExecutorIsCleanedUp` fail without the fix.
