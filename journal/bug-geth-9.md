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
- **Cost.** With 64 layers and `--max-link-stall 0`, an exact map of 32 nodes took 98 batches, 1,845 s and 14.0 million gas, instead of about 1,100 s and 8.4 million. Each sweep first waits 65 s.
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
- **Open.**
  - Slow parallel paths gave the false link in 6 of 1,000 simulated maps, instead of 23 of 60 (`TestKnownBugSlowParallelPathsPassAsLink`). More layers only lower that chance. Excluding it needs a lead above 8 s, and one unanswered request holds a node for 5 s; the node then asks any peer that has announced the release. Not tried: a second receipt query at the leading end, about 1.5 s after its partner's echo. Those paths cannot deliver by then, but links slower than that would be undecided.
  - A hidden node that evicts its version between the two ends' relays delivers both receipts (`TestKnownBugEvictingHiddenNodeCarriesBothReceipts`). A false link needs that in all 64 layers, which was not seen. No test at the ends can exclude it: a node that keeps nothing and forwards everything delivers the same messages as a link with the sum of its delays.
  - A transit is the minimum over all paths, and a node does not echo the later copy. The transits of `TestKnownBugHiddenPathLowersBoundsOfSlowAnnouncedLink` are also those of a link of 42 ms, so only bounds up to 2.5 s on every link would cover them.
  - Clusters that start together overlap for about a batch. They do not notice each other if they also share a secret (`TestKnownBugClustersThatStartTogetherBothSweep`), or if the node offers no filters.
