# map-17: clustered networks with churn withhold many links (open at high churn)

**Found by** a model-run review and earlier audits, in the simulator. All figures are simulated.

**Symptom.** Without reused channels, `mix-2190086.yaml` published 72 to 87% of its stable links. On 100 clustered peers with 200% link churn an hour, five maps had 36% to 92%,
all graded `degraded`, and a sixth sweep was refused.

**Cause.** In a cluster, a closed link often reopens. Proved links move to `uncertain_links` until the [expected false links](reopening-risk.md) are within `max_false_links`.
Reused channels made that worse. Their buffer was sized by the number of links alone, so a small clustered network had none, and its proofs waited for seeds.

**Fix of that part.** The buffer weighs the links by their odds of returning (`weighLinks`). Both columns include the [bound of the churn](bug-map-10.md).

| Network, churn an hour | Without | With |
|---|---|---|
| 200 peers, 30%: mean seconds between the proofs | 28 to 45 | 15 to 19 |
| The same: recall | 100, 92, 100% | 100% on 4 seeds |
| 100 peers, 50%: recall | 71, 89, 100, 87% | 100, 76, 100, 99.9% |

With reused channels, `mix-2190086.yaml` had 99.0% at f838492, and now has all its stable links. `join-4200103.yaml` was not rerun.

**Cost.** Such a network waits some minutes longer for its channels, so more of its links are newer than the fills.

**What remains.** Nothing has improved without reused channels, where the bound withholds more. At 200% an hour, the 900 links of the test expect about 0.5 false links with proofs
14 to 18 s before the instant and 7 s after it. Each link needs a hit on each side, and the budget allows a peer two in a batch, so a pass cannot be several times shorter.
Publishing those links would add false ones.

**Tests.** `TestClusteredNetworkKeepsItsProofsNearTheInstantOnReusedChannels` and `TestKnownBugClusteredNetworkWithChurnHasLowRecall` (lab/audittest).
