# geth-9: documented limits on go-ethereum

- **Found by** an earlier audit.
- **Symptom.** Reproduced on real nodes: a briefly full pool shows an absence, an evicting node relays both versions of one layer, two clusters sweep together, probers exit without accounts, a new cluster repeats accounts, and batches are mined early. Simulated: slow parallel paths beside a fast one gave a false link in 23 of 60 maps. Constructed transits give bounds that are too low beside a hidden path. The recall with small pools, and a false link by eviction in every layer, were not tried.
- **Cause.** See docs/go-ethereum.md.
- **Fix.**
  - Every link needs 64 receipt layers (`--min-receipt-layers`), because a fast marker can have taken a third hidden path.
  - Sweeps are refused without `--rpc-url`. Only that mode repeated released accounts, let probers exit for lack of them, and overwrote the saved key counts.
  - `--max-gas` defaults to 60,000,000.
  - The leader polls the node. It refuses the sweep 5 blocks before the base fee can reach `--min-tip`, or when another cluster releases a batch. A new sweep waits for a running one.
- **Tests.** `TestSlowParallelPathsBesideFastPathAreNotConfirmed`, `TestSweepIsRefusedWithoutRPCURL`, `TestSweepIsRefusedWhenAccountsAreExhausted`, `TestCoordinatorHasSafeDefaults`, `TestSweepIsRefusedBeforeFallingBaseFeeAdmitsRelease`, `TestFailedProtocolCheckRefusesRunningSweep`, `TestSecondClusterWaitsForRunningSweep`, `TestOnlyBatchOfAnotherSecretRefusesSweep`.
- **Cost.** With 64 layers and `--max-link-stall 0`, an exact map of 32 nodes took 98 batches, 1,845 s and 14.0 million gas, instead of about 1,100 s and 8.4 million.
- **Briefly full pool.**
  - *Cause.* A full pool refuses a marker that precedes its release if the transaction to evict is pending, and then evicts nothing.
  - *Fix.* Each node holds a staged sentinel at the lowest price. The pool evicts it and accepts the marker. A connection shows a decoy only with the sentinel that the node held at its staging.
  - *Tests.* `TestBrieflyFullPoolShowsNoAbsence` has the steps of the former known-bug test, in which a real node showed the decoy. Also `TestDecoyIsShownOnlyWithSentinelOfItsStaging` and `TestEvictedSentinelIsReplacedByAnotherVersion`.
  - *Cost.* One marked message for each node and leader, one query every 5 s, and no gas. The absences in flight are probed again after a change of a node's owner or the loss of its sentinel. Under an earlier leader, which stores no sentinel, a prober shows no absence.
- **Low delay bounds.**
  - *Fix.* No transit exceeds an announcement over the link. If a tenth of them are too long for the estimate, as when both links of a hidden path announce, the upper bound is 2.5 s.
  - *Test.* `TestTransitsWithTwoAnnouncementsWidenBounds`: links of 700 and 2,000 ms had an upper bound of 52 ms. The transits are constructed.
  - *Cost.* A link that stalls for up to 8 s in a tenth of its samples gets that bound too. While longer transits also counted, a stall of 20 s on all links of 6 real nodes gave a median half-width of 1,250 ms.
- **Tests against their reverted fixes.** Without them, a second cluster released its batch and a link carried 14 marked transactions in a second, exhausted accounts gave `peers_unreachable`, a prober exited without `--rpc-url`, and `--max-gas` was 0.
  `TestRestoredClusterRepeatsNoNonce` restores a backup beside unsettled batches. Its sweep is refused if the wallet ignores pending nonces.
- **Slow parallel paths, and bounds beside a hidden path.**
  - *Cause.* Receipts had no time. Slow paths passed 64 layers in 6 of 1,000 simulated maps, and more layers only lower that chance. A marker's transit is the minimum over
    all paths: on real nodes, a link of 700 ms beside a hidden path of 40 ms got an upper bound of 67 ms.
  - *Rejected.* A lead above 8 s: one unanswered request holds a node for only 5 s. Bounds of 2.5 s on every link: they say nothing.
  - *Fix.* Each origin is polled around the delayed release. A hidden neighbor that missed the lead is at least 1.2 s away, so an earlier receipt has crossed the link itself.
    A link needs two such direct transits, and the second shortest is the least upper bound of its delay. The shortest can result from one late echo.
  - *Rerun.* 0 of the 1,000 simulated maps. On real nodes the bounds cover 700 ms, a link of 1,050 ms is published, and one of 1,800 ms is undecided.
  - *Tests.* `TestSlowParallelPathsWithoutPushAreNotConfirmed`, `TestLinkNeedsDirectTransits`, `TestBoundsCoverSlowLinkBesideHiddenPath`, `TestInjectedOriginIsPolledAboutDelayedPartners`.
  - *Cost.* Links slower than about 1.2 s are undecided, after 32 leads. Bounds are wider: a median half-width of 133 instead of 37 ms in that case, with 16 required layers and the two slow links added.
    Simulated maps with links up to 955 ms took 20 layers where 16 were required. Each origin gets four more queries in each batch. Probers must be upgraded with the leader.
- **Clusters that start together.**
  - *Cause.* Each saw a quiet network before either had sent anything. A node without filters looked quiet, and a resumed sweep did not look at all.
  - *Fix.* A sweep first sends a claim and waits for competing ones. Time without a working filter does not count as quiet, and a filter that is missing, keeps failing
    or omits the claim refuses the sweep. A sweep that resumes after a long outage watches the node first. A batch is recognized by prices of one rank and by distinct recipients,
    because a user's underpriced transfer of no value and its successor passed as one.
  - *Rerun.* Two clusters with one secret on real nodes: both swept, with a peak of 20 marked transactions a second. Now one waits, and the peak is 10.
  - *Tests.* `geth/wallet/claim_test.go`, `TestCostIncludesPreparationOnce`, `TestFailedOutageCheckRefusesResumedSweep`.
    The test of simultaneous clusters waits before the first batch. Without that wait it passed even without claims, because the batch itself stopped the other cluster.
  - *Cost.* One account and 21,000 gas for each claim. A sweep first waits 95 s instead of 65 s, and as long again after a long outage.
  - *Limits.* By reading, those in docs/go-ethereum.md under "Other clusters".
- **Open.** A hidden node that evicts its version between the two ends' relays delivers both receipts (`TestKnownBugEvictingHiddenNodeCarriesBothReceipts`). A false link needs that
  within about 4 s in all 64 layers, which was not seen. No mapper can exclude it: a node that keeps nothing and forwards everything delivers the same messages at the same times
  as a link with the sum of its delays, and the ends do not reveal who sent them.
