# The number of hidden peers

Figures are simulated, on `hidden-relays` with 1,500 peers and 13,000 links unless stated.

## Problem

The estimate came from the share of peers without a sign of an adjacent relay. That share saturates, and the signs depend on how often the
planner repeats a pair. It gave 875 for the 2,250 hidden peers of `living`, and 283 on `hidden-majority`.

## Options

| Hidden peers | 3 | 30 | 225 | 750 | 1,125 |
|---|---|---|---|---|---|
| Likelihood of the hits that no mapped neighbor explains, all open layers | 1.5-2.5 | 17-19 | 114-117 | 399-414 | 558-934 |
| The same, until 60% of the pairs are decided | 1.8-2.4 | 17-24 | 137-144 | 420-444 | 587-991 |
| Count of false pairs (kept; other seeds) | | 28-34 | 224-237 | 728-824 | 1,046-1,202 |

The likelihood needs layers that were planned without knowledge of the false pairs. We expected the first layers to be such. In those, however,
true links hit nearly every sink, and by the time sinks are missed the planner avoids the false candidates. At 225 hidden peers, the estimate from groups of
eight layers fell from about 220 to 63 during discovery. A batch of random layers would be unbiased, but costs 1.2 s and has about one event for two relays.

Every pair is tested at least once, whatever the planner does. In one batch a relay connects the peer that it copies to its other mapped neighbors,
so the pairs that pass before their first absence are proportional to the relays. A pair can pass in a layer where a failure would give no verdict, which makes the
factor larger than 1. At 1,000 peers it was 1.0 to 1.45 from 5 to 750 hidden peers, cold and warm, and we fixed it at 1.35. The last row above is from other networks.
A term for paths through two relays made the estimate 40% low at 75% hidden peers: such paths rarely become candidates.

A later planner left half of the pairs to exclusive batches at 75% hidden peers, and the estimate fell to 510-784. It is now divided by the share of the pairs that open
batches have tested, relative to 85%. That also took `hidden-majority` from 8,963 to 11,960 of 12,000.

Both constants are empirical. In the engine's test model, whose releases start in one region, the factor ranges from 0.8 to 1.8.

## First proofs through undetected relays

The estimate is the rate at which a pair opens, times the time from the instant to the refutation, over the pairs that had passed only in open batches. Our first
version took the rate from all refuted pairs, and so counted the relays' pairs as churn too. It refused networks of 8 peers with estimates of 0.14 to 0.77. The rate now
comes from exclusively proved links, and their closures explain a share of the refuted pairs.

## Repetition under the waiver

Repetition had been deleted with its test. Repeating only the links of peers with a refuted pair left 3 false links on one of the test's four seeds: that relay
copied one neighbor in nearly all batches. All links now need 64 passes.
