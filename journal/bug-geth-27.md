# geth-27: a restart of the coordinator and its node refuses the sweep (open)

**Found by** a model-run tester of the fix of [geth-9](bug-geth-9.md), which caused it, on real nodes with `--max-link-stall 0`.

**Symptom.** After both were down for 50 s, the sweep was refused because "another cluster has started", in two of two runs. None had.

**Cause**, from the code. The node fetches the sweep's own claim and batches from its neighbors again, and `CheckOutage` counts them.

**No fix has been tried.** The check could omit the accounts that the sweep has recorded as used, and its claim. It stays, because without it two clusters exceed the budget after an outage, which is worse than a refusal.

**Test.** `TestKnownBugOwnBatchesRefuseAResumedSweep` (geth/wallet).
