# geth-26: a paused leader resumed beside another cluster

**Found by** a model-run tester of the fix of [geth-9](bug-geth-9.md), on real nodes with `--max-link-stall 0`.

**Symptom.** A cluster waited for another's sweep, and started while that one's only coordinator was paused for 48 s. With one secret both then swept, with peaks of 14 and 16 marked
transactions a second against a budget of 10. With two secrets the second cluster was refused, but only after a peak of 16.

**Cause.** `CheckOutage` ran only when a saved sweep was loaded, and the executor did not wait for any check after a pause. `CheckSweep` ignored claims after the first batch, and all batches of its own secret.

**Fix.**
- After a pause of over 2.5 s, the leader suspends the executor until `CheckOutage` and `CheckSweep` have passed.
- The leader records each batch's account and nonces before its first message. Any other batch refuses the sweep.
- Another cluster's claim refuses the sweep unless a batch defeats it in time. That also covers paused probers.
- The refused cluster settles only after the other's sweep. It would otherwise release staged batches beside it and, with one secret, replace its versions.

**Rerun**, once each on 5 real nodes: a paused leader with one secret and with two, paused probers, and a restarted leader. The first cluster was refused, the second continued, and the peak was 10.
A lone cluster whose leader was paused for 5, 20 and 50 s published all 7 links of 5 listed nodes, and no false one.

**Cost.** A pause of over 95 s costs 95 s more by default. The paused sweep is refused, where the newer one used to be.

**Limit**, by reading. A new leader after a short outage has no filter that shows an earlier claim. The first batch of either cluster ends that overlap.

**Tests.** `TestPausedLeaderYieldsToAnotherCluster`, `TestPausedLeaderChecksOutage`, `TestUnrecordedBatchOfSameSecretRefusesSweepAndDefersSettlement` and `TestDeferredSettlementLeavesNextSweepPending`
fail without the fix. `TestClaimRefusesSweepUnlessBatchDefeatsIt` and `TestSuspendedExecutorGrantsNoWrite` test its new parts.
