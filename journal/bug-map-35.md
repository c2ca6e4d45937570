# map-35: after two outages, a keeper with a small pool is a link

**Found by** a model-run tester of the maps, on real processes with mock keepers.

**Symptom.** On 32 static peers, the coordinator is down for 75 s in the second wait and in the third. Keepers with pools of 512 or 1,024 messages
are published as links, in 2 of 2 runs. The maps are `good` and verify. A keeper that restarts in each wait passed in one run.

**Cause.** The sweep and the verifier accepted proofs in three fill rounds in place of a [control probe](bug-map-16.md), as if a keeper lost the fills of each round independently.
But the sweep's own fills evict the oldest ones in every round, and those channels are seeded first.

**Fix.** No link is published without a control probe, which version 6 of the proof rules enforces. [Verification](../docs/verification.md#versions) shows how to check a map of version 5.
Four changes keep sweeps feasible without the shortcut:

- Each loss of the control channels starts a further round, with four of them instead of two.
- If most links lack the probe, that round starts whenever `--max-window` has time for its wait. The previous round, which includes the outage, is no estimate of its duration.
- After 192 renewals, a control channel continues with ranks that rise by the highest measured bump: 888 renewals at 10%. A slow sweep would otherwise lose them in every round.
- The leader seeds only as many channels as it can renew. With an expiry of 18 s and a flood limit of 3, renewals exceeded the budget, and every round lost its control channels.
  A simulated sweep of 24 such peers took 11,697 s with the shortcut and was refused after 6 hours without it. It now takes 2,964 s, and campaign seed 8102 takes 4,006 s.

**Cost.** One round for each loss: the test's sweeps take about 3,190 simulated seconds instead of 2,400. Under churn, each round costs the links that change in it.
A sweep that loses the control channels in every round is refused with `window_exceeded`. From the third round on, the links of a peer that misses
the control probes are undecided. An upgrade refuses a running sweep of version 5.

**Tests** (lab/calibrationtest). `TestEvictingKeeperIsNoLinkAfterTwoLossesOfTheControlChannels` had a false link before. Its seeds 3500-3509 pass too.
`TestSweepWithoutTimeForAFourthFillRoundIsRefused` and `TestLongOutageDoesNotPreventANewFillRound` cover the window.
`TestControlChannelsSurviveAShortExpiryAtALowFloodLimit` covers the seeds. `TestEachRenewalOfAControlChannelIsStored` is in `internal/leader/channel`.

The tester's case, on real processes with the required control probe but without the later limits of renewals and seeds, published all 64 links and no false one after four rounds and 3,482 s.
