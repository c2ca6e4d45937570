# Inference of hidden peers

A default map of `living` has about 72% of the network's links, because every link of an unreachable peer is missing. The wait for channel pairs
leaves about 250 open batches. The targets for links between hidden and reachable peers were 92% recall at 99.5% precision on `living` with real
processes, 35% at 99.5% on `nat-majority`, and 30% at 99% on `hidden-majority`. [The manual](../docs/hidden-peers.md) has the method.
Its first version met only the first target. [The second](#the-second-version) replaced its planner, its inference and its estimate of precision.

Unless a row says "real", a figure is simulated by `internal/lab/hiddentest`: the lab's peers in virtual time, with asymmetric prober connections, drifting clocks,
an `Observation.EpochTime` that is wrong by 30 ms, and known delays that are wrong by 1.5 ms. Its probers are simplified, and its batches do not overlap.
"A third of `living`" has 5,000 peers. Options were compared on one seed each, so differences under a point are noise.

## The prototype

Its figures, not reproduced here: on `living`, 95% recall after 250 batches, and 96.6% at 99.7% precision after 450 and confirmation. With three hidden peers for each
reachable one, 40% after 250 batches before confirmation, and 53% at 99.9% after 450. On `hidden-majority`, 55% at 97.9%. It had no lag, and it injected each origin's release
at a time of its own, which the executor cannot do. Here a peer is an origin or not.

## The first version

### Lag needs deferred markers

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

### Options and their own gains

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

### Its estimate of precision

The probes after the instant refute few false links, because most are paths through two hidden peers that pass again. On `living` the commonest
is a peer whose decoy a hidden peer always copies: it gets the markers of all hidden neighbors of that peer. So the share of failures alone is no estimate.

The weights were a logistic regression, by iteratively reweighted least squares, on the confirmed links of eight maps of seeds 1 to 5. It used a quarter of the links of the first, and those of a third of `living` twice.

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

### Its results

At full size, after 250 batches of 6 layers, `living` had 96.1% at 99.67%, `hidden-majority` 25.4% at 99.32%, and `nat-majority` 4.2% at 100%. The last two withheld 34,204 and 40,876 confirmed
links, and took 444 and 526 ms of CPU for each batch. The longest call, probably `SetInstant`, took 2.2 to 2.7 s on `living`, 9 s on `hidden-majority`
and 19 s on `nat-majority`, on one core. It uses up to eight.

One real run used a temporary wiring behind a finished sweep: 3,750 peers of `living`, seed 7, with the whole lab on 3 cores. The executor ran 220 deferred batches of 5 or 6 layers, about 1.9 s apart, and 41 more after
the instant, without a flood drop. The machine was saturated: echoes lagged by 229 ms at the median and 1,016 ms at p99, and deferred references were off by -86 to +55 ms (p10 to p90).

| Links | Recall | Precision | Delay coverage | Median error, half-width |
|---|---|---|---|---|
| Confirmed | 86.8% | 99.35% | | |
| Published | 53.0% | 99.91% | 100% | 13 ms, 100 ms |

That misses the target of 92%. The marker window was fixed at 1 s, which was a wrong guess: the timing batches of a sweep take 0.37 to 0.7 s for each layer. It now grows with the tolerance,
up to 2.5 s. That change has not run on real processes, and the simulations above precede it. If lag still reaches the markers, use fewer sources.

## The second version

The prototype differed in three ways: it explained a hit by an earlier sink, it seeded only from a marker's first holders, and it knew each burst's time. Release times for each origin turned out not to be needed.
The first version counted the sources of a chain as different partners, although all their markers came over one sink.

Options were compared in a scratch simulator, which is not committed: two shortest-path searches for each batch on the lab's networks, with churn, jitter and a constant error for each peer, but no queues or clocks.
It is about 30 times faster than `hiddentest`. Each figure is one seed, and counts confirmed links before any is withheld, after 250 batches, unless stated. "Reduced" networks have 40% to 50% of the peers.

| Option | Network | Before | After |
|---|---|---|---|
| Paths, entries as partners, three partners, and no ownership of single hits (together) | `nat-majority` | 32.3% at 94.6% (`hiddentest`) | 42.3% at 99.12% |
| Paths from the first three holders instead of the first | The same | 32.0% at 99.58% | 42.8% at 99.27% |
| Sinks avoid known paths | The same | 41.5% at 99.30% | 42.8% at 99.27% |
| A pass beside a sink at the branch point gives no partner | The same | 42.5% at 99.12% | 43.0% at 99.30% |
| A lead of 0.4 tolerances predicts the copied burst, instead of 2 | The same | 42.2% at 98.96% | 43.0% at 99.30% |
| Deferred markers instead of those in the wave | The same | 42.8% at 99.27% | 50.8% at 99.54% |
| | `hidden-majority` | 55.5% at 95.3% | 62.8% at 96.6% |
| | `living` | 97.1% at 99.57% | 97.2% at 99.58% |
| 35% sources and 62% sinks instead of 45% and 48% | `nat-majority` | 50.8% at 99.54% | 57.9% at 99.61% |
| Turns instead of non-adjacent sinks, the longest gap, guards, and the core (together) | The same | 57.9% at 99.61% | 71.6% at 99.56% |
| The same, links confirmed in a batch at first | | about 1,700 (after 150 batches) | 3,600 |
| An activation needs a decoy that the star may have copied | `nat-majority`, reduced | 47.3% at 98.78% | 53.3% at 99.58% |
| Partners offset failures | `mainnet`, reduced | 40.2% at 96.75% | 46.7% at 99.13% |
| Three paths merge two stars, instead of two | `nat-majority`, reduced | 53.3% at 99.58% | 60.3% at 99.54% |
| A third vote where a control interval shows coincidences (limit 0.5 for each link; 0.35 was chosen) | `nat-majority`, 4,000 peers, 200 batches | 9.6% at 95.0% | 20.7% at 97.5% |
| | Reduced, 150 batches | 30.5% at 99.50% | 33.6% at 99.56% |
| Lagged hits form paths of their own, and a link of the core may pass late after the instant (together) | `living`, real, replayed | 94.8% at 99.20% | 95.0% at 99.24% |

Guards are the nearer neighbors of a star. As sinks of the same turn they give it a decoy that a far source's marker replaces.

What makes a failure count came from the failure rates of true links on a reduced `mainnet`. With one other pass, they failed 0.7% of the predicted activations, 4% of the other plausible ones from a source,
18% of those from a sink, and 62% to 92% of the implausible ones. Each of plausibility, prediction and a further pass gains about as much, so they are added.

### A star of all peers

Under the real leader, `nat-majority` found a third as many links for each batch as in the scratch simulator, and took 8 s for each. A profile showed a star with thousands of links. The first guesses were a wide tolerance and
unmapped links, and neither reproduced it. Nor did a limit on a star's growth in one round, with more votes for larger stars, prevent it. A forced timeout of 700 ms did reproduce it: where most sinks are hit by some marker within the timeout, hardly any
failure counts. The timeout follows the slowest 1% of the references, and was 150 ms on real processes. Now only the due marker may be that late.
On a reduced `nat-majority` with that timeout, 150 batches gave 15.7% instead of 4.4%, as much as without it, and the largest star had 97 links instead of 2,365. A real map of `living`, replayed, went from 94.2% at 99.86% to 93.9% at 99.88%.

### What failed

| Option | Result |
|---|---|
| A level for each layer of a source in the wave | 42.8% at 99.27% against 41.1% at 99.47%. It went with the markers in the wave. |
| Stars with two links in common may share paths, so that fragments merge | 30% at 94.8% against 43% at 99.3%. Behind NAT, many hidden peers have two neighbors in common with another. |
| No targeted probes in discovery | 51.5% at 97.8% against 50.8% at 99.54%, and 20 more batches of confirmation |
| Four layers instead of six | 41.0% against 50.8% |
| Sinks as origins, so that a second hidden peer copies something else | 60.4% at 92.4% against 70.1% at 94.4% (`hidden-majority`, reduced). It then copies the sink's own decoy, and the marker still passes. |
| Four trials for every link before the instant | 30% fewer links through a second peer, but those that remain always pass. The control probes miss them: 98.8% for an estimate of 99.4%. |
| Hubs get their turns first, or are seldom sources | 43.8% and 40.2% against 42.9% (`mainnet`, reduced) |
| Hits that a known neighbor echoed later count as evidence | 1 to 2 points more confirmed links, but on `mainnet` no more published ones. It needs a second kind of hit. |
| Only links of a core explain a path; seeds need five links | 6.5% and 8.0% against 9.6% (4,000 peers) |
| Links of a core are confirmed first | 50.0% against 50.5% after 15 batches |
| Confirmation ends after two batches without gain | With a minority client, two batches of its few peers ended it: 23% against 42% on 600 peers |

### Precision

With three partners in the core, coincidences are rare. The errors left are 4.7% links through a second hidden peer on `hidden-majority` and 0.6% on `living`, and 0.1% to 0.5% fragments everywhere.

No probe of one link can tell whether a second hidden peer is on it, because the times are the same. Only that peer's other neighbors can. On a reduced `hidden-majority`, a shorter path to one of them flags 67% of those links
and 21% of the true ones, and two that branch at one point 24% and 1%. At full size, a star that shares over 30% of the passes flags 32% and 0.5%. So these tests rank links, but do not give their rate. Tried for that:

| Rate from | Result |
|---|---|
| A mixture fitted to the links' passes and failures | 0.9% for a true 5.0%. The false links that survive almost always pass. |
| Latent classes of six indicators | 16% for a true 0.7% behind NAT: it finds other classes, such as small stars |
| The share on which two direct tests agree | Zero behind NAT, but 0.18% after 150 batches and 0.66% after 250, for nearly the same true rate. Left out of the fit, the first map had 98.2% for an estimate of 99.4%. |
| The share that fails after the instant | It seemed to be a steady 75% of the true rate. That was a coincidence: `hidden-majority` has five times the peer churn of `living` too, and closed links fail as well. |
| **The share that fails, and then passes a control probe** | 1.4% to 1.6% on `hidden-majority` after 100 to 250 batches, with churn or without, for a true 3.5% to 4.8%. 0.2% to 0.4% on `living` and `mainnet` for 0.5% to 0.8%, and 0.1% behind NAT for none. |

The weights are two logistic regressions, one for each cause, on 16 maps of seeds 1 to 7 in the scratch simulator, with 5 layers. With each map left out of the fit in turn, and no link above 3%:

| Reduced network | Batches | Confirmed | Published | Precision | Estimate |
|---|---|---|---|---|---|
| `hidden-majority` | 100, 150, 250 | 42%, 58%, 70% | 23%, 31%, 34% | 99.35%, 99.42%, 99.55% | 99.40% |
| The same, 1,500 peers of degree 16 | 150 | 35% | 10% | 99.65% | 99.40% |
| `nat-majority` | 200 | 51% | 37% | 99.91% | 99.40% |
| `mainnet` | 200 | 43% | 38% | 99.51% | 99.40% |
| `rotating` | 150 | 47% | 46% | 99.46% | 99.64% |
| `living` | 100, 190 | 93%, 98% | 92%, 98% | 99.64%, 99.82% | 99.67%, 99.81% |
| `living`, 600 peers, six seeds | up to 250 | 94% to 97% | 90% to 95% | 99.11% to 99.78% | 99.50% to 99.79% |

That fit still had the share of agreeing tests, with a weight of 0. A limit of 5% instead of 3% for one link later gave about 0.3 points of recall on a real map of `living`.
Small maps have few control probes: of 24 new seeds with 600 peers, one had 98.86%, and together they had 99.59% for an estimate of 99.65%. So one standard deviation is added to the count.
Another 24 then had 90.8% to 96.4% recall, at least 99.19% precision, and together 99.72% for an estimate of 99.56%. A confirmation that ended after 8 batches had 99.33% for 99.40% (`hidden-majority`, reduced).
The weights must be fitted again if the planner changes how often a link is probed.

### Time

Activations come from one scan of a star's rows, and candidates from its peers' paths instead of from every hit of every activation. Reading those rows is about half of the time that remains.
The refinement at the instant is one round. Evidence ends after 500 batches, and a star's refinements become rarer up to then, so the work for a batch does not grow with the sweep.

On `nat-majority` in the scratch simulator, the 292 results and the instant, which a new leader replays, took about 48 s of CPU. The plans took 7 s, and the map 7 s. Only seeds, plans and the table are serial.

### Results

[The manual](../docs/hidden-peers.md#results) has the full-size simulations. With time for 2,400 batches, discovery on `hidden-majority` ended by itself after 509 and 536, and the maps had 59.1% at 99.54% and 56.8% at 99.54%
(scratch simulator, seeds 11 and 5505). Under the real leader, in virtual time, a default sweep of `hidden-majority` with 8,000 peers had 27.0% at 99.67% (seed 5506). It had confirmed about 50% of the links, and withheld the rest.
These three runs precede the fix of the long timeout. No whole sweep of either network was completed at full size. `living` had 95.4% and 95.7% with five layers (seeds 5504 and 5509), against the first version's 96.1% with six. With lag it had 95.3% at 99.83% (seed 5503), against 94.4% at 99.67%.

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

**Rejected: 40 late batches where hidden peers are many.** On `hidden-majority` with 6,000 peers (simulated, seed 51207) they took 39 s more, and recall fell from 20.8% to 18.5%, at 99.7% precision.
Probably the estimate of the precision withholds more as failures accumulate. That was not traced.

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
