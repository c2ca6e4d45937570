# Where sweeps lose time: traps between phases, and no slack among hubs

## Problem

Most living networks missed their map times, and a search over the planner's constants had been [flat](planning-living-networks.md). So we printed one line for each
batch (phase, layers, sinks, hits, candidates, undecided pairs, voided proofs) and accounted for the time.

Figures are simulated, or come from a **model**: the real engine with outcomes from shortest paths, a batch every 1.18 s, and no churn or packet queues. Pacing, canaries and
timing batches changed during this work, so compare only within a row. A figure is one seed unless stated, and 2% is noise.
"Small" networks have 1,500 to 5,000 peers, and as many departures a second as their scenario.

## Traps

Each of these costs nothing in most sweeps, and much in some.

| Trap | Seen in | Change | Effect |
|---|---|---|---|
| One vanished member voided two batches, which ended the star phase with 62,000 links left. Stars and rechecks then displaced each other. | `mainnet` | The phase ends after 25 s without gain | 200 s after the instant, against about 140 s in sweeps that kept the phase |
| Exclusive batches waited for the detection of a relay. Under heavy peer churn, a joiner explains every open pass, so that came at 63 to 98 s. | small majority | Use a channel at once if most candidates lack a proof | First exclusive batch at 66 s, not 76 to 102 s |
| That change alone delayed the detection to 120 s, and follow-ups of 20,000 refuted pairs filled the batches | small majority, seed 3 | Skip them, and detect relays when most pairs have failed | 153 to 122 s |
| The phase ended as stalled after 75 s, while a delisted peer stayed a member for 190 s and voided the links of its triangles | `mix-1020327` of [the audit](audit-living.md#open-faults) | Wait for its exclusion | Recall of 100%, not 96% |
| A pause of 5 to 20 s for the canaries fell into the second proofs, and took the risk of reopened links from 0.032 to near or above 0.05. This is the probable cause of the real run of 271 s. | `clustered` | The [canaries](canaries.md) pause less. After any such outage the instant is repeated at once. | 216 to 194 s in a sweep that still had the pause |
| A second instant measured the closure rate from exclusive passes alone, found none, and skipped the refresh | Random network 2159 | Keep the earlier rate | Not measured by itself |

## Smaller gains

| Change | Network | Before | After |
|---|---|---|---|
| Repeat a failed probe from the early hits | `clustered`, second proofs, three seeds | 36 s | 30 s |
| Repeat no test in flight at a peer with few undecided pairs. Near the end, four of five hits had found nothing new. | small supernodes, model, instant, two seeds | 125 s | 120 s |
| Order the second proofs by risk only as far as the risk is high | `supernodes`, two seeds | 296, 288 s | 290, 281 s |
| | `goerli`, two seeds | 168, 173 s | 163, 169 s |
| Price pairs by their odds earlier (tested from 400,000 pairs, now from two for each link) | 5,000 peers with hubs, model, instant | 97.5 s | 94 s |
| Overdue markers and earlier adjacent holders make a candidate doubtful | small mainnet, model, instant | 149 s | 142 s |

## What failed

**We expected the dense core to be a critical path that could start earlier.** In the model of `supernodes`, 623 of the 670 links among the 40 highest degrees are
unknown after 64 s. But a hub can be a sink only once its neighbors are known, because it passes its marker to them. And every plan that finished one part earlier
finished another later by as much: the limit is the peers that a sink closes, not the order.

| Idea | Result |
|---|---|
| 200 orderings of a layer, not 16 | small supernodes, model: 182 s, against 180 s |
| Keep probable neighbors from being sinks together | Instant at 140 to 188 s, against 122 s. A hit whose proof is spoiled still gives the link's delay, and a timed proof is cheap. |
| Timed probes of probable links, with delays guessed from the regions ([patch](planning-waste.patch), for d984c15) | Those links came earlier, and the instant did not, in 15 settings. The last links are slow and improbable, and take a layer each. |
| Sources in alternating halves, against the 28% of early hits that repeat the previous batch | 25% more candidates after 15 s, but larger stars spoiled their proofs: discovery took 52 s, against 50 s |
| Adjacent sinks, priced by the chance of a hit | No gain in discovery. One hit could flood most of a layer. |
| One adjacent earlier sink in rechecks | 4 s faster in the model, and 0 to 2 s slower in four simulated sweeps, where new links cause hits. It was committed, and removed. |
| Links between hubs first, after the instant | 1 to 9 s slower on `hubs` and `goerli`, model |
| Stars until the strict proofs only fill the horizon | The same or up to 27 s slower on `mainnet`, model |
| Postpone the probes that a vanished member would void | small mainnet: 236 s, against 233 s |
| Decide the pairs before the suspects, so that departures void less | `hidden-majority`: instant at 116 s, against 110 s |
| Timing margins of 0.5, 1.2 or 3.5 mean errors, not 2.2 | small mainnet with long queues, two seeds: 271, 268 and 257 s, against 257 s |
| Twice the leftover in a slow tail | The recall of `mainnet` fell to 99.917%. It was committed, and removed. |

That last run also showed that links which close offset the new candidates in the estimate of the missing links. It now counts new candidates only.
Wider timing margins in the last batches of a pass gained nothing once probes were repeated early, and were removed.

## Random networks

    gossiplab campaign --simulated --generator living --seed 3000 --seeds 200 --parallel 8 --output out/living

At 7ab4a71 all 200 published, and 192 met all map conditions, against 188 on earlier seeds. That difference is within chance. Seven small worlds lost links, of which
at least six had 30% link churn an hour. There were 2 false links, with 0.94 stated. In the truth both had closed before the instant and reopened after it, and their maps stated 0.05 and 0.04.

## What remains

`mainnet` takes 278 s in the model and 441 s in the simulator. Departures void a third of its first exclusive pass, timing batches take sink roles, and
packet queues widen the predicted times. Probably for that reason, its links between hubs need about twice the layers. `supernodes` takes about 245 s even in the model.

A peer pays for each layer although it is a blocker in most. Exclusive channels on subsets of the core would let its parts work at the same time. That is untested.
