# Inference of hidden peers

A default map of `living` has about 72% of the network's links, because every link of an unreachable peer is missing. The wait for channel pairs
leaves about 250 open batches. The targets for links between hidden and reachable peers were 92% recall at 99.5% precision on `living` with real
processes, 35% at 99.5% on `nat-majority`, and 30% at 99% on `hidden-majority`. [The manual](../docs/hidden-peers.md) has the method.

Unless a row says "real", a figure is simulated by `internal/lab/hiddentest`: the lab's peers in virtual time, with asymmetric prober connections, drifting clocks,
an `Observation.EpochTime` that is wrong by 30 ms, and known delays that are wrong by 1.5 ms. Its probers are simplified, and its batches do not overlap.
"A third of `living`" has 5,000 peers. Options were compared on one seed each, so differences under a point are noise.

## The prototype

Its figures, not reproduced here: on `living`, 95% recall after 250 batches, and 96.6% at 99.7% precision after 450 and confirmation. With three hidden peers for each
reachable one, 40% after 250 batches before confirmation, and 53% at 99.9% after 450. On `hidden-majority`, 55% at 97.9%. It had no lag, and it injected each origin's release
at a time of its own, which the executor cannot do. Here a peer is an origin or not.

## Lag needs deferred markers

On real processes (a quarter of `living` on 3 cores, like the whole on 12), the emulator wrote echoes late by 59 ms at the median, 156 ms at p90 and 238 ms at p99.
Markers over known links, in the wave, were off by -46 to +146 ms (p10 to p90). Queues of 14,000 packets a second give a tolerance of the same order in the simulator.

| Markers | Run | Batches | Recall | Precision | Median error | Half-width |
|---|---|---|---|---|---|---|
| In the wave | Real, first version | 130 | 71.3% | 97.4% | 18 ms | 72 ms |
| In the wave | A third of `living`, lag | 250 | 91.5% | 99.55% | 13.5 ms | 40 ms |
| Deferred | The same | 250 | 95.0% | 99.31% | 2.5 ms | 9.1 ms |
| In the wave | No lag | 160 | 97.9% | 99.62% | 1.1 ms | 5.7 ms |
| Deferred | No lag | 250 | 95.3% | 99.20% | 1.6 ms | 6.4 ms |

These precede withholding. The first plan was to discover in the wave and only to time links with deferred markers. It needed a second table and a second fit, and left
discovery as weak as the first two rows. Instead every marker is deferred while waves lag. A deferred source has one layer, so an activation has a sixth of the
sinks, and verifies less. That is why markers stay in the wave where it does not lag: on `nat-majority`, with two partners required, they gave 27% at 91% (240 batches) against 21% at 86% (210).

`Observation.EpochTime` can be wrong by 100 ms, so it cannot align the clocks. The origins' echoes do.

## Options and their own gains

| Option | Network | Before | After |
|---|---|---|---|
| Blockers are origins in every batch, duplicates by shared links are discarded, and one pass verifies less (together) | A third of `living` | 96.7% at 98.30%, 122 links in duplicates | 97.9% at 99.62%, 3 |
| 4 deferred layers instead of 6 | The same | 95.3% at 99.20% | 95.2% at 99.30%, for 5 gossiped messages a batch instead of 7 |
| A sink without a hit counts as a failure even if its check was not answered, with partners counted in both directions | The same, deferred | 99.20% | 99.37% |
| 33% sources and 65% sinks instead of 45% and 48% (another seed) | The same, lag | 92.0% | 93.9% |
| Targeted probes | `nat-majority`, before confirmation | 27% at 91% (240 batches, 12% sources) | 38% at 86% |
| Three partners for every link instead of two, and seeds only from recurring pairs | The same, no targets | 27% at 91% | 10% at 96% |
| Duplicates by shared sources | A quarter of `mainnet`, replayed | 37.6% at 89.9% | 26.8% at 96.9% |

The work limit, the tolerance's quantile, the ownership of hits and the levels of sources were not measured alone.

### Chains

On `nat-majority` the first version had 12% precision. A hidden peer that copies a decoy passes a marker from one sink to the next, and with 24 hidden neighbors for each peer that percolates.

| Markers | Sources | Sinks | Hits whose ends share a hidden peer |
|---|---|---|---|
| In the wave | 0.4% | 55% | 20% |
| In the wave | 3% | 39% | 72% |
| In the wave | 29% | 38% | 88% |
| Deferred | 31% | 63% | 63% |
| Deferred | 55% | 43% | 82% |

A controller that lowered the sources to keep the share of hit sinks constant made this worse: chains kept that share high, so it went to the first row. Fixed shares replaced it.
Targeted sinks must count toward the limit of sinks. Where they did not, 28% of the hits were direct, and a run did not end in 330 s.

## Precision

The probes after the instant refute few false links, because most are paths through two hidden peers that pass again. On `living` the commonest
is a peer whose decoy a hidden peer always copies: it gets the markers of all hidden neighbors of that peer. So the share of failures alone is no estimate.

The weights in `precision.go` are a logistic regression, by iteratively reweighted least squares, on the confirmed links of eight maps of seeds 1 to 5. It used a quarter of the links of the first, and those of a third of `living` twice.

| Training map | All confirmed links | Estimated 99.5% |
|---|---|---|
| `nat-majority` | 32.3% at 94.6% | about 7% at 99.95% |
| A third of `hidden-majority` | 45.0% at 95.3% | 17.2% at 99.18% |
| The same, deferred | 44.7% at 95.8% | 15.4% at 99.36% |
| A quarter of `mainnet` | 26.8% at 96.9% | 13.1% at 99.30% |
| A third of `living` | 94.8% at 99.49% | 94.1% at 99.60% |
| The same, lag | 92.0% at 99.55% | 89.3% at 99.84% |
| 1,000 peers | 94.7% at 98.9% | 90.0% at 99.13% |
| The same, lag | | 88.0% at 99.27% |

The estimate is too high where hidden peers are linked to each other, and too low behind NAT, where they are not. With the full weight on `nat-majority`, that map had 20.6% at 99.69%
for an estimate of 99%, but `hidden-majority` had 98.0% to 98.6%. Four figures of the whole sweep did not separate the two cases, and eight maps cannot fit more. So the limit is 99.5% with
the cautious weights. A direct test for links between hidden peers would let `nat-majority` publish about three times as much.

## Results

[The manual](../docs/hidden-peers.md#results) has the full-size simulations. `living` meets its target there. `hidden-majority` (25.4%) and `nat-majority` (4.2%) miss theirs, because most confirmed
links are withheld. Full-size `mainnet` and `rotating`, and runs of an hour, were not measured. The longest call, probably `SetInstant`, took 2.2 to 2.7 s on `living`, 9 s on `hidden-majority`
and 19 s on `nat-majority`, on one core. It uses up to eight.

One real run used a temporary wiring behind a finished sweep: 3,750 peers of `living`, seed 7, with the whole lab on 3 cores. The executor ran 220 deferred batches of 5 or 6 layers, about 1.9 s apart, and 41 more after
the instant, without a flood drop. The machine was saturated: echoes lagged by 229 ms at the median and 1,016 ms at p99, and deferred references were off by -86 to +55 ms (p10 to p90).

| Links | Recall | Precision | Delay coverage | Median error, half-width |
|---|---|---|---|---|
| Confirmed | 86.8% | 99.35% | | |
| Published | 53.0% | 99.91% | 100% | 13 ms, 100 ms |

That misses the target of 92%. The marker window was fixed at 1 s, which was a wrong guess: the timing batches of a sweep take 0.37 to 0.7 s for each layer. It now grows with the tolerance,
up to 2.5 s. That change has not run on real processes, and the simulations above precede it. If lag still reaches the markers, use fewer sources.

## Wiring

In `internal/sweep`, as a task:

1. Create `hidden.NewMapper(view, seed)`. `View.GetNeighbors` must hold the links with an exclusive proof, not the suspects of open batches. `EstimateDelay` should come from
   timing batches: the errors of those delays widen every tolerance and bound. `IsWaveLagging` is `LagMonitor.IsWaveLagging`. All must follow from saved events.
2. Give the plans a stored kind. Pass their results to `AddResult` and to nothing else: their hits would be false candidates in `infer`, and their `Targets` are the timing references. They are open batches, and count toward the cap on gossip.
3. Offer `PlanBatch` the idle slots of the wait while `NeedsBatches`, once discovery is complete. Pass the slot's `Constraints`, the usable peers and the length of the roster.
4. In `releaser.chooseOrigins`, keep `Plan.Origins` for that kind, and add no permanent origin. Nothing else in the executor changes.
5. Call `SetInstant` for each instant event. Afterwards offer slots again until `NeedsBatches` is false, which is the task's `isFinished`. Run them after the last proof on a fill channel, or count their gossip.
   Do not offer them during proofs that a single open batch would disturb.
6. `BuildMap(ids)` returns `hidden_peers`, the estimated precision and the number of withheld links. It needs the snapshot's id of each roster index.
7. Leave the task off with receipts or announcements, and while the opt-out list is not empty unless the operator turns it on.

The verifier must check, for each link of a hidden peer:

- two pieces of evidence of the kind `inferred`, the first from a batch that was checked before the instant, the second from one released after it, both inside the window;
- different batches, different `source`s and different probers;
- the batch is open and of that kind, `source` is a source of the layer, and the link's peer is a sink of it at no higher level, and not in `Unconfirmed`;
- the cited observation is listed in the batch, and has that hit with `BeforeCheck`;
- no neighbor of the sink in the map's `links` is the source, or echoed that marker in that layer.

For each hidden peer: at least three links, and an id that is no peer's. For the map: an estimated precision of at least 99%. `source` need not be a published neighbor of the hidden peer.
The verifier must keep these batches out of its own proofs and absences. It cannot check that the paths share one peer.
