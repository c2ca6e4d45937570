# map-10: a link that is closed only around the instant is published (open), and small maps understated that risk (fixed)

**Found by** a model-run review and earlier audits, in the simulator. All figures are simulated.

**Symptom.** With one link closed for a second around the instant, a `good` map had it, and expected 0.000001 false links.

## The link: no fix is possible

Take two networks that differ only in that one link of the second is closed for a while in which it carries no message, and then has its old delay.
Every peer receives the same messages at the same times, so every echo and every answer is the same, and any mapper publishes the same map for both.
A link cannot carry a message at all times: the flood limit keeps messages 100 ms apart on average, and most links are faster than that.
So a map either has no such link, or has a false one in the second network. Only the risk can be stated.

**Test.** `TestKnownBugLinkClosedOnlyAroundTheInstantIsPublished` (lab/audittest).

## The estimate

**Cause.** The [closure rate](reopening-risk.md) was the observed one less a standard deviation, and at least 5% an hour. A small map sees no closure even at 300% an hour, and the risk grows with the square of the rate.
With a receipt test and a detected relay, the estimate also counted only exclusive passes, of which there are none, so it was 0.

**Fix.** The published risk uses an upper confidence bound of the rate (`closures.go`): the lowest of three Poisson bounds at 95% each, and at least the old estimate, which still guides the planning.

| Sample | Bound for 24 static links, closures of each an hour |
|---|---|
| Exclusive passes | 70 |
| All passes | 11 |
| The links from before the wait for reused channels | 0.58 |

Closed links that return between two probes are missed: in a cluster at 2 an hour, the last sample gave 0.54. A sample is therefore corrected for returns, and unused once its closed share is half of the steady one.

**The bound alone failed.** Without reused channels, static networks of 8 peers lost over a third of their links or were refused. Such a sweep now probes its links for up to 5 more minutes (`sampling.go`).
That took 13 to 15 s on 8 peers with 24 links, 71 s on a clique of 5, and four batches on 6 go-ethereum nodes. With reused channels, neither simulated network needed it.

| Network, without reused channels | Maps | False links | Stated before | Stated now |
|---|---|---|---|---|
| 30 clustered peers, 5% an hour | 8 | 0 | 0.00005 | 0.09 |
| The same, 150% | 20 | 0 | 0.05 | 0.39 |
| 8 peers, 800%, no limit | 100 | 1 | 8.7 | 138 |
| 160 clustered peers, 60% hidden, 600%, no limit | 40 | 0 | not run | 3.2 |

**What remains.** The return rate is still a model, and hidden peers hide the common neighbors that it uses. `low-risk-estimate.yaml`, a seed chosen for its reopened link,
has two without reused channels, in a map that stated 0.010 and now states 0.049. The last row found no such excess on similar networks.

**Cost.** Small maps state far more than their true risk. Under high churn more links are withheld: that case has 89% of its stable links instead of all.

**Tests.** `TestSmallMapStatesTheRiskOfChurnThatItCannotExclude`, `TestSweepSamplesChurnInsteadOfWithholdingLinks` (sweep) and `TestWaitForReusedChannelsBoundsTheChurn` (lab/audittest).
