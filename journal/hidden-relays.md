# Hidden relays

All figures are simulated, on an 8-core machine.

## Problem

An unstaged peer x copies the neighbor that the release reaches it through, its parent. The pair s-t passes a probe through x
whenever the parent is s or t. Repetition removes the pair only as fast as the parent varies.

## Where to release

A static shortest-path model: 3,000 peers, 26,000 links, 300 hidden, 756 releases, pairs through one relay only. The table
gives the expected number of false pairs that pass r probes, for two seeds.

| Origins | r = 2 | r = 8 | r = 64 | Spread, ms |
|---|---|---|---|---|
| every peer | 3,410 / 3,290 | 2,230 / 2,030 | 1,240 / 1,090 | 155 |
| a random 50% | 2,200 / 2,080 | 646 / 501 | 217 / 180 | 159 |
| a random 1% | 1,380 / 1,280 | 180 / 136 | 22 / 15 | 192 |
| one peer | 1,170 / 1,110 | 85 / 56 | 6.1 / 1.3 | 270 |
| all of one region | 1,290 / 1,250 | 77 / 46 | 21 / 1.1 | 268 |
| 25% of one region | 1,010 / 986 | 36 / 16 | 2.2 / 0.08 | 280 |

Part of one region is best, so every batch uses it. Wrong guess: releasing at many peers but not at s and t should let a third
neighbor win. It hardly helped (217 to 176), because regional distances dominate.

No choice of origins removes the tail. Some relays have one near neighbor that is their parent in 99.5% of releases. All of
their other neighbors look like that peer's own, and nothing ever fails.

## Stronger tests

| Test | Outcome |
|---|---|
| Constant, symmetric transit time that bounds the ends' release times | Rejected on paper: a two-hop path has all of these properties. |
| Release at each suspected neighbor alone | Rejected on paper: about one batch for each peer. |
| Common partners in the graph of intermittent pairs | Kept. It marked about 1,300 candidates at 10% hidden, nearly all false. |
| More passes near long failed runs | Kept. Three times the second longest run still left outliers with margins of 8 and 10, so longer runs are squared. It costs about 2% recall at 10% hidden. |
| Shortcut timing | Kept. It is the only test that sees a relay that never changes its parent. |

The shortcut test makes the suspected peer s a sink, so that x copies its decoy. A marker from one neighbor of x to another
then turns at x, and arrives earlier than through s by twice the delay of s-x.

Peers that it marked on `peer-churn.yaml`, seed 1, as the rule changed:

| Rule | Marked | Recall | Probable cause |
|---|---|---|---|
| 6 ms lead, usual transit from either direction | 8 | 99.52% | |
| witness's readings only, and a timely sample counts double | 35 | 98.07% | links that opened between a route's ends |
| 8 ms lead, and the route's ends are probed | 8 | 99.48% | reversed baselines, up to 30 ms off with a remote witness |
| baseline in the same direction only | 11 | 99.38% | baselines of a single sample |
| early towards two exits | 0 | 99.92% | |

## Detection

A new link between two sinks also makes an absent pair pass once, so detection counts only passes with a single holder. One
relay among 600 peers was detected in 40 of 40 sweeps at mean degree 17, and in 35 of 40 at mean degree 8. The five misses
published 1 to 5 false links each. Detection on small networks was made more sensitive afterwards, which left 20 misses in 400.

## The screen

Of seven misses in 160 sweeps, one relay had two links. In five of the other six, the false links included the slowest link of the
copied peer, and the shortcut was 28 to 174 ms. A typical relay was in africa, 68 ms from one peer in europe and at least 132 ms
from the rest.

| Option | Outcome |
|---|---|
| Origins chosen from measured delays | Rejected on paper: even a release at one of that relay's other european neighbors reaches it through the copied peer. |
| Release times that no known link explains | Rejected on paper: slow links hardly ever deliver a release first. |
| The full shortcut test in every sweep | Rejected on paper: several proof passes. |
| The shortcut test on the slowest routes, with a layer budget | Kept. |

Each row includes the rows above it. Misses are sweeps of `demo` with one relay that published a false link, on seeds 1001-1400.
Durations are means without a relay, on seeds 1001-1060.

| Change | Misses of 400 | Duration, s |
|---|---|---|
| none | 20 | 50.3 |
| screen with 12 layers | 13 | 55.6 |
| half of the releases choose their region uniformly | 10 | 55.8 |
| tests packed by priority across layers, half the margin for repeats, 10 layers | not measured | 56.3 |
| the first repeat needs the full margin | not measured | 55.1 |

The step from 13 to 10 is within sampling error. Wrong guess: fewer layers would shorten the sweep. The lower margin let noisy routes
survive their first repeat, which cost more than two layers saved. Leads against a transit in the opposite direction contain the
probers' clock and leg errors, and had raised the threshold to 21 ms in one sweep. They no longer count as noise samples.

The final version on fresh seeds:

| Network | Seeds | Before | After |
|---|---|---|---|
| one relay, degree 8: misses (with two links) | 2001-2400 | 20 (4) | 7 (4) |
| one relay, degree 4: misses (with two links) | 5001-5100 | 27 (12) | 17 (12) |
| one relay, degree 17, or two relays, degree 8: misses | 5001-5100 | 0 | 0 |
| degree 4, sweeps without a detection: mean duration | 5001-5100 | 42.6 s | 49.8 s |
| `demo`: mean duration | 6001-6100 | 50.3 s | 55.3 s |
| `demo`: false alarms, left out of that mean | 6001-6100 | 0 | 1 |
| `observatory`: mean duration | 11-13 | 82.5 s | 88.6 s |

The three identifiable relays that were missed at degree 8 were 6, 10 and 16 ms from the copied peer. The false alarm came from one
intermittent pair, as did one in 24 sweeps with 100 ms of jitter. The screen caused none.

## False links that were real later

At 35% hidden, a sweep published 2 false links against an estimate of 0.018. The first guess was chains of relays, and the
estimate got a margin that grows with the fourth power of the relay density. The truth showed something else: a relay had
supplied each first proof, and the pair became a real link four minutes after the instant, before any retest had refuted it.
Four of the required passes now precede the instant. The margin stays, because at such densities the relay count is too low
(110 and 147 estimated for 300) and the tail has no samples. Its constants were chosen so that 10% hidden adds about 0.014 and
35% is refused. They are not derived from a model.

Links that closed after many passes and later passed once through a relay also looked like very long failed runs, and drove
the requirement to its cap. A run's length now counts only if the pair passed again within four absence verdicts.

Before the four passes were moved, `peer-churn.yaml` was published on seeds 101 to 109 with no false link and 99.75% to 99.94%
recall, and `hidden-relays.yaml` on seeds 101 and 102 with no false link and 97.8% and 98.0%. Afterwards, sweeps at 35% and 50%
hidden with the limit raised still published one false link each. Their cause was not examined.
With the screen, seeds 1 to 4 at 35% published no false link, against estimates of 0.5 to 4.6, with 74% to 80% recall.

## The estimate was too low at 10%

Thirty more simulated seeds of `hidden-relays` published 28 maps, with estimates of 0.023 to 0.049. Seeds 511 and 605 each
had one false link, and 511 ran under defaults. We did not find their cause. Two escapes in 8,400 relays have a 90% upper
limit of 0.00063 a relay, which the estimate now includes. Fourteen reruns were all refused under defaults; seed 511 was in a
third group of seven whose machine failed.

## Outcome

The timing tests and the screen were removed in favor of [exclusive channels](exclusive-channels.md). Their code is in `17c6da7`.

Repetition alone left 0.06 to 0.18 false links for each relay at mean degree 8 (240 sweeps), against an estimate of 0.02 to 0.04.
The estimate now counts 0.25 for each relay, in place of the density margin and the 0.00063. At degree 4 that was too low on one
set of 100 seeds (64 false links against 35) and enough on another (38 against 42), because undetected relays count as 0.

## Repetition was removed

A network without expiry now needs a receipt test or an explicit waiver, so repetition served only an operator who waives the defense
and also raises `max_false_links`. Its code is in `f3e1da1`. That operator's maps are worse without it: about 5 false links for each relay
at mean degree 8, against 0.06 to 0.18. The estimate is now the mean degree for each relay. On 40 sweeps of `demo` each, it was 327 against
230 false links with one relay, and 3,840 against 3,710 with 3% hidden.

## Relays that keep channels

A hidden peer that never expires a channel relays exclusive batches too. Sweeps of `demo` that published false links:

| Such peers | Passive signs only, of 6 | With control probes, of 6 | The same on 40 new seeds |
|---|---|---|---|
| 1, the only hidden peer | 6 | 2 | 15 |
| 3 of 60 hidden peers | 6 | 1 | 10 |
| 18, all hidden peers | 3 | 0 | 0 |

The others were refused. Passive signs are few, because a pair is hardly probed again once it has failed. Control probes test those
pairs in eight exclusive batches. They lengthened sweeps with 15% hidden peers from a median of 91 to 96 s (5 seeds). A single return would
be significant on most of these networks, but then one link that a peer redials would refuse a map.

## A false detection at scale

Three failed pairs at one peer counted as a relay. Among 100,000 peers, ordinary churn does that to some peer in a sweep of a few minutes,
and a real sweep on several machines withdrew its instant at 97%. The rule now also compares the count with the measured closure rate.
