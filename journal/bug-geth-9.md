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
- **Open.** Slow parallel paths still gave the false link in 6 of 1,000 simulated maps, instead of 23 of 60 (`TestKnownBugSlowParallelPathsPassAsLink`). More layers only lower that chance; excluding it needs a lead above 8 s, and one unanswered request holds a node for 5 s. Clusters that start together overlap for about a batch. They do not notice each other if they also share a secret, or if the node offers no filters. In three cases the probers observe exactly what a correct answer would show, so no rule over these observations can separate them:
  - A pool that is full for a moment refuses a marker, and evicts none of the queried releases. The sink shows its release and its decoy, as without a link. Leaving that undecided would leave every absence undecided. A false absence needs it on both sides of the instant. `TestKnownBugBrieflyFullPoolShowsAbsence`.
  - A hidden node that evicts its version between the two ends' relays delivers both receipts, as a link does. A false link needs that in all 64 layers, which was not seen. `TestKnownBugEvictingHiddenNodeCarriesBothReceipts`.
  - A transit is the minimum over all paths, and a node does not echo the later copy. If a hidden path always wins, the transits are the same for every delay of the link. Only bounds up to 2.5 s on every link would cover that. `TestKnownBugHiddenPathLowersBoundsOfSlowAnnouncedLink`.
