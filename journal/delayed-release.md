# Delaying the release on go-ethereum

Parallel hidden relays with a 700 ms link at opposite ends passed the [receipt test](receipts.md): 74 false links in 1,000 simulated maps, against
an estimate of 22, and 101 refusals. The release went round through other nodes, so the far end filled its relay before the origin's version arrived.
The model test allowed 200 false links beyond the estimate, and so passed.

## Options

| Option | Result |
|---|---|
| Fewer origins | Already at 5%, for 40 layers |
| Stage the far end's version only later, as a replacement | Not built: a relay can hold whatever the far end holds, so what replaces it there replaces it in the relay too |
| Make a node reject the release, which it then does not fetch for 5 minutes | Not built: it rejects one only if it holds another, which fills the nonce gap |
| Announce a release of over 4 KiB, and leave the request unanswered | Chosen. It lasts 5 s, which had been judged too short for a proof, but covers links up to 1.2 s |

A lead counts only if the saved echo times show it, so a failed delay costs a layer and never gives a false link. The model fails 5% of the delays.

## What each change gained

Simulated, with three parallel pairs in each map:

| Change | 700 ms | 1.3 s | 2.5 s | Layers without slow relays |
|---|---|---|---|---|
| Before, 1,000 maps | 74 false links | Not run | Not run | 40 |
| The delay, with origins from a maximum directed cut, 200 maps | 0 | 0 | 15 against an estimate of 3.8 | 16 |
| Failed runs count only after a lead, and as 8 layers longer, 200 maps | 0 | 0 | 2 against 4.6; 6 refusals | 16 |
| The same, 1,000 maps | 0 | 0 | 16 against 23; 32 refusals | 16 |
| 64 layers for a pair whose markers are slow, 1,000 maps | 0 | 0 | 5 against 23; 33 refusals | 16 |

The estimate needs other pairs that fail. With a single pair at 2.5 s it was 15 for 44 false links, which the last change took to 8. The rest had only pushed markers,
and those look like announced ones on a link of 700 ms.

The 8 layers were chosen on the first 200 of those maps. The guess that a relay with two links gets half of the versions pushed was wrong: the sender's degree
decides, so it gets under a third.

A receipt batch now takes 6.5 s. With 16 of them instead of 40, a map of 100 real nodes took 215-226 s against 206-265 s, and a third less gas.
With 50 hidden nodes it took 314-490 s against 295-310 s. The median delay error rose from 1.1-1.4 to 2.6-4.7 ms without hidden nodes, and from 2-14 to 8-33 ms with 50.
The seeds, the machines and the planner differ between these series, so the causes are not separated. A delayed sink does give no useful transit.

## Slow until shown fast

The rule for slow pairs asked markers to show that a path is slow. It now asks them to show that it is fast, which needs one bit for each pair and no model of announcements.

| Version | False links in 1,000 simulated maps, with three pairs and one at 2.5 s | 100 real nodes on 8 cores |
|---|---|---|
| Slow if the markers show it | 5, 8 | 215-226 s; 248-292 s with 24 hidden nodes |
| Slow until a marker is fast. The source of a probe is not made to lead its sink. | 0, 0 | 340 and 301 s. In the second, ten true links had no pushed marker after 16 layers, and took 15 more batches. |
| Those pairs are probed again before the instant, and first after it (kept) | Not in the model | 255 s with 24 hidden nodes, one run |

We had blamed the delayed release for the higher delay error. In one run it did turn 28% of the hits in receipt batches into transits of about 4.2 s. Treating those as upper
bounds took that run's coverage from 98.7 to 99.7% on replay, but its error only from 4.0 to 3.9 ms. Pushed markers in ordinary batches were already between 10 ms early and
45 ms late (10th to 90th percentile) on that machine, whose load average passed 10. The run with hidden nodes, on another machine, had an error of 1.5 ms.
Applying the same rule to all batches was wrong: there the release can travel with the marker, and the error rose to 4.9 ms.

## Full pools

| Option | Result |
|---|---|
| Two independent layers for each absence | Not built: it doubles discovery, and a pool that is often full fails both |
| Require the batch's own release at the horizon | Misses the case that a real node showed: the full pool refuses release and marker, a block empties it, and the release is injected again |
| Name the earlier releases in each query | Chosen. It sends no marked message and changes no stored record |

With that alone, one node with a pool of 200 transactions got the sweep refused: its partly stored writes tripped the circuit breaker for flood limits. Such a write now shows no version.
Four such nodes then lost their absences again and again, until the sweep had used all 300 accounts after 11 minutes. Probers now leave such a node, and the same network is mapped in 251 s.
