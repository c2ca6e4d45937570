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

## In the sweep

Figures in this section are from `living` on real processes, on 12 cores, unless stated. [The time table](main-job-time.md) has the runs.

| Choice | Alternative | Why |
|---|---|---|
| The state gets such a result without its layers | Pass it to the mapper only | It carries the horizons of earlier batches, and shows which peers have vanished during the wait |
| The engine declines an exclusive slot, and then asks for an open one | Predict whether the proofs need the slot | Only the planner knows. The second request costs about 50 ms. In the wait the answer is kept. |
| One layer of leftovers waits while the previous exclusive batch is in flight | Only empty slots | Leftovers filled 19 of the 20 slots before the filled channels were ready (simulated, 1,500 peers). Five then went to the confirmation, against one. |
| Five layers | Six | The sixth needed a second flood window: 1.9 s a batch against 1.4 s |
| The mapper runs on a goroutine, and the engine sees only the calls that it has awaited | Decline slots while it is busy | That would make simulations depend on the machine. A plan awaits at most 64 calls, so a replay stalls no proof for long. |
| The stars are fixed at the first control result | At the instant | That takes seconds, which the first confirmation would wait for |
| The delays of the references come from the estimator, once | `plan.Timing` or `deferred.Tally` | Those rest on `EpochTime`. The estimator's are within 3.3 ms for 90% of the links, and take 5.5 s on three cores. |
| Discovery starts if the estimated number of relays is positive | `IsRelayDetected` | That missed 6 hidden peers among 60 (simulated) |
| The confirmation's limit counts from the last batch on a pair | From the stage `finish` | The end of `prove` counts batches, so it lasted as long as the confirmation interleaved with it: 904 s against 884 s (simulated, 1,500 peers) |
| That limit is a number of its batches, and in `finish` they go first | A deadline | Beside non-expiring relays the leftovers never end. They took every slot until the deadline, and no link was confirmed (simulated, a tenth of `nat-majority`). |
| Discovery gets 5 minutes where hidden peers are many | Only idle time | The screening took the whole wait of such networks (simulated) |
| More time prolongs the wait past the seeds | Run before the fills | The known links come first. After its seed a pair needs no cap on gossip: a relay that then evicts the fill lacks the seed too, and relays nothing. |

**The first run** had 54.9% recall. Discovery was not the cause: its candidates had 95.2% at 98.5%. Each confirmation discarded the proved map, and `finish` then estimated all delays again, for 6 to 9 s, before the next plan.
So only five batches ran. In the second run the estimation overlapped the last results. Calibrations of joiners voided it, so it ran three times, for 7.7 s. It now follows the last result.

**Rejected: an instant before the control pass.** It would give the confirmation about 15 idle seconds. The first proofs would then be those of the screening, 400 s old, and the risk of reopened links about 20 times higher (reasoning).

**Left as it is.** The budget learns from the late hits of these batches. On 200 peers, chains of hidden peers raised the lateness from 412 to 547 ms, which halved the layers of the later proofs and cost 15 s (simulated).
The paths are real, so that reserve stays. Over 24 seeds of two small networks, the recall of proved links was the same with hidden peers and without.

## The noise was not lag

The tolerance of the first run was 21 to 25 ms, against 6 ms that the timing batches suggest. The guess was lag, and the plan a longer marker window. But the references' errors did not depend on their position in the window,
and their median for each prober ranged from -13 to +16 ms. The leader schedules a release by its own estimates of the probers' clocks, so aligning the clocks by the origins' echoes only copied those estimates. `hiddentest` does not model that.

A least-squares fit now corrects each clock. Hits that two probers saw compare the clocks within a region, and the references connect the regions. Replayed on the same results:

| Clocks | Tolerance | Median error | Half-width | Coverage |
|---|---|---|---|---|
| Origins' echoes | 21 ms | 3.4 ms | 14.7 ms | 96.3% |
| With the fit | 8.6 ms | 1.0 ms | 6.4 ms | 99.8% |

A tolerance of 1.9 times the deviations' 90% quantile, instead of 1.3, confirmed 1% more of the links on that replay. It was not adopted, because denser networks need a narrow one.
