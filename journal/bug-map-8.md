# map-8: a link is published whose pair was first linked after the instant

**Open.** `bug-map-8.patch` has a fix that is not merged.

**Found by** a model-run tester of the maps, in simulation.

**Symptom.** `first-proof-star.yaml` published a pair that was first linked 2.3 s after the instant, and the verifier accepted it. That seed no longer
shows it, because the fix of map-7 has moved the instant.

**Cause.** A first proof can be a star without a recheck, which a new link between two holders passes. Unless a relay is detected, it can also come from an open batch.

**Attempt.** With the patch, both proofs are strict or rechecked, and exclusive where the sweep uses such channels, in the sweep, the verifier and the scorer.
The phases before the instant run a second time in exclusive batches. Its `TestUndetectedRelayCarriesNoFirstProof` has a false link without it.

| Measurement, without reused channels | Without the patch | With it |
|---|---|---|
| Simulated `living` with 1,800 peers and 16,000 links | 127.8 s, all stable links | 128.5 s, all stable links |
| Simulated `first-proof-star.yaml` | 289 s, all stable links | 305 s, all stable links |
| The fastest sweep of 60 peers in the harness tests, under unequal load | about 90 s | 108 s |

- The patch rewrites nine tests that assume the former rule or timing. Those changes need a review.
- The other simulated tests passed, except one schedule of `TestBudgetHoldsOnRandomFaultSchedules`, which has an engine of its own.
- Of the harness tests, `TestRefusalLeavesLatestSnapshotReadable` failed: its first sweep exceeded a `--max-window` of 90 s. `TestCrashAtEachPublicationStepPublishesOnce` was not run.
- It has not run on go-ethereum.
- It tightens version 3 of the rules, so it needs a version of its own once that one is released.

**Test**, expected to fail: `TestKnownBugStarWithoutRecheckIsFirstProof` in `internal/sweep/infer`.

**Second attempt, reverted.** d386c49 and 842cf98 apply the patch as version 4 of the rules. `TestClusteredNetworkKeepsItsLinksOnReusedChannels` then reached its time limit
without a map, perhaps because the further exclusive pass uses up the seeded channels. A review also found four of the rewritten tests weaker than before: those of a silent peer,
of a relay detected after the instant, of high churn, and of an outage after the instant.
