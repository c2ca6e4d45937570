# Canaries and reused channels

Figures are simulated unless marked real. A keeper is a peer that keeps channels for longer than the measured expiry.

[Idle times](canary-idle-time.md) and [baselines](baselines.md) have since replaced the seeding of late canaries and the canaries on reused channels.

## Problem

Exclusive channels assume that hidden peers expire channels. On `hidden-no-expiry`, with one keeper, 15 of 40 sweeps published false
links and the others were refused. `TestHiddenRelaysThatKeepChannelsAreMostlyRefused` passed while one of its seeds published five.

## Choosing the members

The table has the share of keepers with a source and a sink among their neighbors, for 16 canaries on 600 peers.

| Members | Mean degree 8; 3, 4, 5 links | Mean degree 17; 3, 4, 5 links | Wrong maps on `hidden-no-expiry` |
|---|---|---|---|
| Maximal independent sets of whole neighborhoods | 52, 84, 94% | 18, 43, 70% | 14 of 200 |
| Independent sinks, and all their non-neighbors as sources | 75, 97, 99.5% | 61, 91, 98% | 18 of 323 |
| The same with refuted pairs first, and the final review (kept) | | | 8 of 200 |

Sources may be linked, because versions of one rank do not replace each other. Maximizing the covered pairs at distance two raised their share
from 78 to 87% in an experiment. It costs the cube of the degree for each peer and would save about one wrong map in 400, so we left it out.
Of the last eight wrong maps, four had a keeper with two links, which no test shorter than 11 minutes can tell from a link, and four had one with three.

A keeper that copies the source passes the retest, and so looks like a new link. A leak is therefore suspect again if its pair fails later.

## Cost

| Version | `observatory`, seed 7 | Cause |
|---|---|---|
| Postpone the choice if a linear projection says that the map will be late | 106 s, against 83 s | Discovery starts slowly, so the projection was wrong. It is gone. |
| Retests as undecided pairs for the planner | 105 s, against 89 s without canaries | The planner left them to the end, and their absences then needed a horizon. |
| Retests in one layer of their own, and a second group only on sparse networks (kept) | 105, 99 and 102 s on seeds 7 to 9, against 95, 96 and 101 s | The burst takes about 1.8 s. The rest is the reserve for late leaks and a different mix of batches. |

The rows are from different commits. With the kept version, `living` took 126 s against 125 s, and `low-budget` 217 s against 210 s (232 s with both groups).
Nothing can run earlier: the seeds follow calibration, and must expire first. A keeper relays every canary of a burst, so they cannot share a window with a full batch.

## Reused channels

- **Blockers are the fill.** No marker replaces a blocker, so an ordinary batch without roles fills a channel, with the executor's budget and failover unchanged.
- **An alarm restarts the measurement.** Keeping the earlier results would have added a third kind of batch to inference, for absences that are 12 minutes old.
- **One batch for each fill.** We first filled 73 sequences a channel. A keeper that joined in mid-fill kept 50 of them staged, and relayed all at the second seed:
  843 drops in a stress run. On real processes, a new leader also continued an abandoned fill behind its gap. The short fills need a seed for nearly every batch, and took
  883 s against 884 s on one seed.
- **Canaries on reused channels.** A keeper that joins during the wait accepts the second seed. We found no way to exclude it, so it causes a refusal.
- **Preparing ahead** is an early start of the scheduled sweep. Fills between sweeps would have needed a calibration and a budget without a sweep.

## False alarms

With link churn of 300% an hour on a clustered network, the older sign of three intermittent pairs at one peer fired in 11 of 40 sweeps, and canaries in none.
That sign now allows for the churn of the other peers, after which 1 of 40 sweeps did not publish within 500 s.
That sweep had a false alarm from the same sign.

## Found by the audit

- **A late canary tests nothing.** We had thought only of keepers without any expiry. After an outage, or after a renewal at all peers for a late map, the canaries had
  idled for longer than the channels of the proofs, and had expired at keepers that relayed those: 17 of 69 maps with keepers of 65 to 120 s were wrong. Late canaries are now
  seeded again. That has a price: in one real run of `faults`, an outage from 65 to 80 s delayed the map from 126 to 157 s. Spare canaries from later seeds would shorten that, and are not built.
- **Seeding again could go on forever.** At budgets of 3 to 7 the seeds took every release, so the map never became ready: 57 of 621 random sweeps did not end. The engine now gets every
  other release, and the third seeds wait for the map.
- **Joining keepers.** The six or so reused canaries missed some, and five maps had 2 to 11 false links. They now count in `expected_false_links`, and all ten of the audit's networks with keepers and churn are refused.

## Real processes

With leader kills at 52, 73, 200 and 830 s and a pause at 600 s, seed 5000 of `hidden-no-expiry` met all map conditions after 920 s on an 8-core machine. On the same commit, the canaries
missed the keeper of seed 5001, which has four links, and its map had 3 false links. On a later commit that seed met all conditions after 899 s.

## The wait after a burst on dense networks

Without a wait, keepers on a network of mean degree 20 with 30% slow links got a burst late, beside the next batch, and dropped messages.

| Wait | `triangles`, seed 88106 | Stated risk | Drops at those keepers |
|---|---|---|---|
| None | 92.7 s | 0.008 | On two seeds |
| The tail, 4.7 s there | 100.7 s, with one reopened link | 0.014 | None on those two |
| The slowest known link, 2.4 s (kept) | 94.7 s | 0.006 | None on 80 seeds of four such networks |

The tail includes markers that crossed several links. That seed's link reopens at 79 s, so its test fails whenever the second proof comes later, whatever the cause.
