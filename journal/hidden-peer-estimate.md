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

## An interval

A default map of `living` stated 0 or 174 of its 2,250 hidden peers, with nothing to show that the figure was worthless. We recorded the pairs' histories
of 340 simulated networks: 40 to 1,500 peers, up to 75% hidden, four topology models, churn, and hidden peers behind NAT with 2 to 16 links.

| Question | Finding |
|---|---|
| What do the failed pairs measure? | Links of hidden peers, not peers: 0.25 to 1.5 pairs a link. With two-link relays in a network of degree 24, the former estimate was 2 to 3% of the truth. |
| Which failed pairs are closed links? | About as many as the links that opened after an absence. Subtracting those needs no rate, and still counts the pairs of relays that keep channels. |
| Does a pair's number of passes give the relay's degree? | No. We expected a geometric run with the chance 1/degree, but pairs are hardly ever probed again in open batches. |
| Do several false sinks of one marker give it? | No: 1 to 5 for two links, 0.4 to 47 for eight. It follows the plan. |
| Do failed pairs that share a peer give it? | In part. Their excess over the mapped degrees is at most 0.4 for two links, and mostly 2 to 8 from eight links on. Hubs and chains of hidden peers inflate it, so the mean degree caps it. |
| Should the lower bound omit the pairs that a joiner may have carried? | No. On a large network that is nine tenths of them, and it gave 120 for `living`. |
| How does the count depend on the share of the pairs that open batches test? | About as its square root. Dividing by the share gave 23,000 for 4,500 at a share of 11%, and no upper bound for 30 of 120 peers. |

The constants were fitted on those networks, where 3 of 340 intervals miss. docs/analysis.md has the check on new seeds. The interval spans a factor of about 15, because the degree
of hidden peers stays unknown. Mapping them would measure it.

## First proofs through undetected relays

The estimate is the rate at which a pair opens, times the time from the instant to the refutation, over the pairs that had passed only in open batches. Our first
version took the rate from all refuted pairs, and so counted the relays' pairs as churn too. It refused networks of 8 peers with estimates of 0.14 to 0.77. The rate now
comes from exclusively proved links, and their closures explain a share of the refuted pairs.

## Repetition under the waiver

Repetition had been deleted with its test. Repeating only the links of peers with a refuted pair left 3 false links on one of the test's four seeds: that relay
copied one neighbor in nearly all batches. All links now need 64 passes.
