# Cut layers in the mapper

The receipt layers needed 80 minutes for 24 go-ethereum nodes. A prototype of cut layers mapped 1,000 in 434 s, without a leader, saved evidence, delays or a verifier.
[go-ethereum-cut-layers.md](go-ethereum-cut-layers.md) has the experiments on the client. This entry has the mapper's side. All figures here are simulated (`internal/lab/cuttest`) unless they name real nodes.

## Where the method goes

| Option | Assessment |
|---|---|
| A kind of batch in the executor | It would inherit staging, grants and failover. But a round has two releases, three write steps and no markers, and the guard, pacing and tail estimates all assume one release. Receipt layers had needed a condition in about 30 files. Not built |
| A whole round as one call of the connector | The barriers are across probers, so the leader must drive them anyway. Not built |
| **Its own engine and runner, beside an executor that only keeps the connections** | Chosen. It reuses the placement, the clocks, the directory, the store and the publication. A round is saved as a batch with observations, so archives, pruning and the API needed no change |

The old calibration is not run. It measured flood limits, bumps and expiry, none of which cut layers use, and it refused a whole sweep for one peer.

## Failover

Resuming a round needs every peer's step, and the probers' echoes, in saved state. Abandoning it needs nothing: a round leaves at most a budget in any pool, so its settlement
is safe at any moment. It costs up to one round, about 110 s. Only the round's number and preparation are saved, before its first write.

## Roles come from the peers' state

The prototype asserted that no delayed node had echoed early. An echo can be lost with its connection, so the runner instead asks for both releases after the lead.
A peer that has none has never relayed its version. It also takes each role from the class that the peer holds, so a lost race for the class costs proofs and never fakes one.

## Two probers for each answer

A link needs proofs by different probers. With one answer for each peer, a pair fails that when both ends have the same prober, which is 1 in 4 with 4 probers, and costs further rounds.
So both probers ask, one after the other. Concurrent queries would be wrong: the node asks only one announcer for a hash, and the other sees a receipt.

## False links under churn: two wrong guesses

The first version ran the delay round last, and counted only faked proofs. It stated 0.000005 false links, and one of its first six seeds had one. No hidden node was involved:
the link had closed during the last horizon before the instant, after its versions had crossed, and had reopened before the next round's query.
With one replacement for each node in 5 minutes that is about 0.1 links a map at any size, because the closures grow with the node count and the chance of the same pair falls with it.

| Version, 120 listed nodes of degree 30 | Maps | With a false link | Stated for each map |
|---|---|---|---|
| Delay round right after the instant, one prior risk for each link by the time of its first sample | 160 | 18 | 0.012 |
| **The same, but the links that are first seen together share the expected reopenings of that interval** | 300 | 3 | 0.011 |

On 300 further seeds, one map had a false link, and three with the final code. The second guess was that a link without an early sample is only a little riskier, by its longer window. But nearly every true link has an early sample, so the few without one are the reopened ones.
The last row's churn closes no new link, as go-ethereum's dropper does not. That does not affect reopenings.

Options that were only reasoned:

| Option | Why not |
|---|---|
| The instant in the middle of the delay round | Both windows shrink to seconds, but the last absences are then a minute old at the instant |
| A short round without a lead just before the instant | It shortens the closing window from about 50 s to 15 s, for 30 s and a round's gas. It is the next step if 0.01 is too high |
| Publishing links whose only absences lie outside their proofs | It would recover most of the 4.6% that change during a sweep, but a pair with two hidden paths would then need to pass 6 layers instead of 12 |

A node that restarts in the last round had its links from the round before, although it could be down at the instant. So a link must pass the last round, and that is repeated if many peers miss it.
That was not enough: a node that restarted between its first answer and the end of the queries had 10 false links. Each round now ends with a query for the peers' own versions.

## False absences

A link that opens in the last seconds before the instant, and closes before the next round's delayed release, is absent on both sides. When churn also closed new links, 4 of those 160 maps had one, and one of three maps of 1,000 nodes.
go-ethereum drops no link that is under 10 minutes old, so it stays as known issue geth-76.

## Hidden relays with other rules

Hidden nodes of ordinary degree that reject a nonce gap fake single proofs, and no link. Two of them in parallel, each with two links and near one end, can carry every receipt:
24 of 300 such pairs were published, in 30 maps that stated 3.1 in all (geth-75).

| Option | Why not |
|---|---|
| Write the delayed classes 2 s after the origins', so that relays get the origins' class | It covers links of up to about 700 ms, but halves the margin of the 5 s hold on loaded nodes. Not tested on real nodes |
| Extrapolate from pairs that both pass and fail with a proof | One restarted node looks the same, and would refuse the sweep |

The first estimate of faked proofs required the second paths in one round only. One listed node that replaces at an equal price then made it 0.07, and refused a correct map. It now uses the rate at which paths pass again.

## Delays

The median of the samples with 5 ms of margin covered 80% on 200 overloaded real nodes, with a median error of 14.6 ms. Errors there are one-sided: 20 to 60% of the samples are too high, and under 0.3% too low.
The lowest samples with a margin of 10 ms covered 96.2%, with an error of 4.5 to 7 ms. The lower margin also follows the sweep's own spread.

## Where the time goes

For 1,000 listed nodes the sweep takes 494 s: 336 s are four leads and horizons, about 75 s wait for the model's blocks, 45 s are delay layers, and the rest are writes and queries.
The limit for this method is the 336 s, of which 240 s are the allowance for stalled links. Nothing computes or sends for most of that time.
