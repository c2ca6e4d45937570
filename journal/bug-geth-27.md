# geth-27: a restart of the coordinator and its node refused the sweep

**Found by** a model-run tester of the fix of [geth-9](bug-geth-9.md), which caused it, on real nodes with `--max-link-stall 0`.

**Symptom.** After both were down for 50 s, the sweep was refused because "another cluster has started", in two of two runs. None had.

**Cause.** The node fetched the sweep's own claim and batches from its neighbors again, and `CheckOutage` counted them.

**Fix.** A resumed sweep loads its saved accounts and nonces first, and the checks omit those. They already included the claim, so no format changes.

**Rerun.** The sweep continued 38 s after the restart, in one run.

**Cost.** None.

**Limit**, by reading. What a cluster with another secret has left unsettled is not saved, and still looks new when a restarted node fetches it.

**Tests.** `TestOwnTransactionsRefuseNoResumedSweep` and `TestResumedSweepRecordsItsUsage` fail without the fix.
