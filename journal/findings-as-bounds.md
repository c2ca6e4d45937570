# Findings against the truth: bounds and link lifetimes

Every metric equalled a graph library's, and two were still wrong, because the library got the same incomplete graph.
All figures are from simulated networks.

## Bounds

With 70% of 600 peers hidden, a `good` map had 21 components, 38 bridges and a broadcast time of 450 ms (415 to 482). The network had
1 component and 165 ms.

| Option | Result |
|---|---|
| A note that findings hold among measured peers | It was already there, and the table still read as exact. |
| Correct the values with the hidden-peer estimate | Not built. It needs a model of where hidden peers link, and the estimate was 334 for 420. |
| Bounds above some share of hidden peers | One hidden peer can bypass a bridge, so no threshold is right. |
| **Bounds at any sign of a missing peer or link** | Chosen. The map is a subgraph, so monotone quantities have a one-sided bound. The others are marked `map_only`. |

One table in `analysis/basis.go` drives the API, the commands and the page, and the test reads it to check each statement against the whole
true network. Robustness to removal by degree first looked like a lower bound, but an attacker who knows the true degrees removes other peers.

A hidden peer that the sweep does not detect leaves no sign, and that map's values are stated as exact.

## Lifetimes

Links of departed peers were censored, because an unlisted peer may only have become hidden. Eight maps six hours apart, with 2% peer churn an hour:

| Ends of a link | Mean lifetime | Survival at 24 h |
|---|---|---|
| Truth | 10.7 h | 9% |
| Closed | 19.9 h | 29% |
| Closed, or a peer departed (the table then also follows the links of new peers) | 10.9 h | 10% |

The old value is the one if every departed peer only became hidden, so it stays as the upper end. A departure is seen even if the pair is undecided, so survival is
a product of two shares. A stale directory keeps departed peers, so a mapped peer that stops answering counts too. A broken crawler
drops live ones, so a step into a map that is degraded for that is left out.

A test with sweeps 15 minutes apart gave 1.165 h for a true 1.080 h. The first guess was that hidden links differ; leaving them out of the truth changed
it by 0.001 h. Links that end during a sweep can be undecided, and sweeps took 8% of that time. Counting every unmeasured
link as ended gave 1.086 h, and is now reported as the lower end.
