# A shorter period

Figures are simulated unless marked real, on networks that were scaled down to 800-2,000 peers.

## Problem

A period was 1.18 s on even networks and 1.32 s on `supernodes` and `long-tail`, against a flood window of 1 s. Logs of each wait gave these terms:

| Term | Before, ms | Now | Floor |
|---|---|---|---|
| Slack, at a jitter of 2 ms | 40 | 28 | About 28 |
| Wave | 135 | 62 | About 25: jitter and asymmetry. A prober's tick adds 20. |
| Staging of the one peer with the slowest connections | up to 180 | 0 | 0 |

That peer's credits returned a round trip and a second after they were sent, so its staging fell behind any shorter period.

## What each change gains by itself

Median period of the exclusive batches, in seconds, on one seed. Each row takes one change out.

| Without | `hubs` | `supernodes` | `long-tail` |
|---|---|---|---|
| (nothing) | 1.09 | 1.10 | 1.14 |
| Releases sent half a round trip early | 1.16 | 1.16 | 1.21 |
| Credits reused most of a round trip sooner | 1.15 | 1.18 | 1.18 |
| The slack counted from the distribution of the echoes | 1.10 | 1.10 | 1.17 |
| Five rounds of added origins | 1.10 | 1.10 | 1.16 |
| All (1cbd5af) | 1.18 | 1.32 | 1.32 |

A lead that follows the slowest origin took `supernodes` from 1.15 to 1.10 s when it was added. Better origins were expected to matter most, and gain 1%.

Queues delay echoes, and nothing tells a late echo from a late relay. With the queues of a full-size network on 14 machines the period fell only from 1.30 to 1.26 s.
Real runs on an 8-core machine had 1.10-1.16 s on `supernodes`, and about 1.24 s on `long-tail`, whose wave took 160 ms there.

## Hidden peers

They cannot become origins. With 60% of them among 1,500 peers, 3,000 links and 1,000% link churn an hour, six first minutes had drops in 0 runs at 1cbd5af, and in
3, 1, 2 and 1 runs if wave and slack counted as at least 100, 130, 160 and 200 ms. The wave of the reachable peers before the added origins was 245 ms there, and the three
failing seeds had no drop with it. Open batches therefore gain only 2%.

An audit found a drop at a reachable peer behind one link of 845 ms. It was a copier on the older channel and an origin on the newer one, so the injection shortened its path.
Such a peer is no longer an origin. The first diagnosis, a joiner after a delayed release, was wrong, but that case was unprotected too, and now waits for the tail.

## The ten messages

| Batch | Release | Layers | Own hits | Previous batch | Older batches |
|---|---|---|---|---|---|
| Exclusive discovery | 1 | 7 | 1 | 1, shared with the older ones | |
| Exclusive proofs at a low degree | 1 | 5 | 2 | 2 | 0 |
| Open, or exclusive with a copier and links of up to 1 s | 1 | 6 | 1 | 1 | 1 |
| Open on `clustered` | 1 | 5 | 1 | 1 | 2 |

None was freed. A shorter period makes late hits likelier to share a window, which bins of 25 ms instead of 125 ms offset: `clustered` went from 4.9 to 5.2 layers a batch.

| Option | Result |
|---|---|
| No reserve for slow links that have not shown | 6% on `goerli` and `supernodes`. Rejected: [it prevents drops](late-bursts.md). |
| Eight layers where few peers are sinks | 7% slower, with 11-12% more layers: the hubs ran out of roles. |
| A repeated batch from other origins, to show that there is no hidden peer | Not built. It would gain about 8 s without hidden peers, and cost 1.2 s on every real network. |
| Space each origin from its own echo, and let waves overlap | Not built. It holds on a fixed graph, but at full size two links open each second, and one shortens a path by over 40 ms every few minutes, by estimate. |
| Delay a release by up to 0.1 s if that lowers a copier's backlog | No gain on four networks. On full-size `mainnet` the guard mostly offers 7 layers anyway, and the planner takes 6: at 7, half of the peers have no role. |
| One canary renewal for each peer and period | More delayed releases, not fewer. |

## Clocks

Early releases made two errors visible.

A dial's duration stood in for the round trip of a witness, and its later samples all came from waves. Real runs measured a margin of 215 ms, and runs with
queues kept 80 ms for a minute. Witnesses now ping their peers between the two test frames, and the margin ends within ten batches.

With 20 ms of slack instead of 40, two schedules on fully asymmetric paths had drops. The peers that echo last become origins, so their delay does fall by the whole wave.

| Cause | Fix |
|---|---|
| The test's grant arrived late and hid 40 ms of the error | A test has two releases and the longest lead. An error counts up to a tick more. |
| One prober injected at no peer during the test | Owners inject in the second release. |

Then 250 asymmetric schedules had no drop. One of 60 further schedules with deferred markers had two drops at a limit of 3: its random plan lets an unknown slow link
hit a sink of a timing batch, for which the guard keeps no reserve. The engine's timing batches give each sink a known link.

## Failures

Under `faults` the rate halves. Peers whose two probers have failed in turn keep 3 or 4 credits for 32 s, and all peers must stage the same layers. Six seeds each:

| Each step includes those above | Layers a second | Mean seconds |
|---|---|---|
| Before | 2.60 | 102.2 |
| Frames of the credits that are free, no double count at a returned prober, no clock test after a departure | 2.81 | 99.8 |
| As many layers as credits | 2.93 | 100.2 |
| Three frames for affected peers, which also stage ahead | 2.95 | 99.5 |

The last row's two changes gave 2.99 and 3.02 separately. Map times vary by 8 s between seeds, so only the total gain in the rate is clear.
Batches that span two flood windows gained nothing. Filling a peer's four prober slots would prove that a killed prober's connection is closed. That was not built: it
does not help after a pause or a partition, and other protocols have no such rule.

## The start

The first batch still follows the request after about 7 s: 0.8 s to connect and claim, 1.4 s for the beacon, 1.4 s for the flood test and its credits, and 1.6 s for each frame.
Two waits are gone: 2 s for joiners under heavy churn, and 0.5-0.8 s on slow links, where staging took the credits that the second frame needed.
