# geth-26: a paused leader resumes beside a cluster with the same secret (open)

**Found by** a model-run tester of the fix of [geth-9](bug-geth-9.md), on real nodes with `--max-link-stall 0`.

**Symptom.** A cluster waits for another's sweep, and starts while that one's only coordinator is paused for 48 s. Both then sweep, with peaks of 14 and 16 marked transactions a second against a budget of 10, in two of two runs.

**Cause**, from the code. `CheckOutage` runs only when a saved sweep is loaded. `CheckSweep` ignores claims after the first batch, and batches from its own accounts.

**No fix has been tried.** Refusing on every claim needs the sweep's own claim in its saved state, because a restarted node shows that again: see [geth-27](bug-geth-27.md).

**Test.** `TestKnownBugPausedLeaderIgnoresAClusterWithItsSecret` (geth/wallet) shows the check that passes, not the exceeded budget.
