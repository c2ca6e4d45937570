# geth-9: documented limits on go-ethereum

- **Found by** an earlier audit.
- **Symptom.** Reproduced on real nodes: a briefly full pool shows an absence, an evicting node relays both versions of one layer, two clusters sweep together, probers exit without accounts, a new cluster repeats accounts, and batches are mined early. Simulated: slow parallel paths beside a fast one gave a false link in 23 of 60 maps. Constructed transits give bounds that are too low beside a hidden path. The recall with small pools, and a false link by eviction in every layer, were not tried.
- **Cause.** See docs/go-ethereum.md.
- **Fix.** None was attempted.
- **Tests.** See below.
- **Rerun.** There is no script.
- **Cost.** None.
- **Open.** Parallel hidden paths slower than 1.2 s, full or evicting pools, a slow link beside a hidden path, two clusters, no `--rpc-url`, no `--max-gas`, or a base fee below `--min-tip`. A false link or absence, low delay bounds, an exceeded budget, exiting probers, repeated accounts, unlimited gas or early mining. Expected to fail: `TestKnownBugSlowParallelPathsPassAsLink` (internal/sweep/receipt); `TestKnownBugHiddenPathLowersBoundsOfSlowAnnouncedLink` (internal/sweep/delay); `TestKnownBugBrieflyFullPoolShowsAbsence`, `TestKnownBugEvictingHiddenNodeCarriesBothReceipts`, `TestKnownBugRestoredClusterRepeatsAccounts` (geth/devp2p); `TestKnownBugTwoClustersSweepTogether`, `TestKnownBugProbersExitWithoutAccounts`, `TestKnownBugGasHasNoDefaultLimit` (geth/cmd/gossipmap-geth); `TestKnownBugBatchIsMinedOnceBaseFeeFallsBelowMinTip` (geth/wallet).
