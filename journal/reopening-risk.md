# The risk of reopened links, link by link

All figures are simulated. This follows [reopened-links.md](reopened-links.md).

## Problem

`clustered` was refused after 179 s with about 0.07 expected false links. The estimate used one return rate for all links, so it could neither order
the proofs nor tell which links to withhold. Twelve static peers, four of them hidden, were refused for churn.

## The return rate of one link

Counting false links takes hundreds of maps. So we compared the estimated odds with the true ones, which follow from drawing 3 million replacement
links from the generator. The first estimate was the old one for each link: the ratio of linked to unlinked pairs in its class. With margins of 3 in all,
it stated 7.9 for 15 false links on a small world, and 6.3 for 1 with hubs (16 maps each). A link at the edge of a cluster shares its class with the many
unlinked pairs just outside it, and the order by risk then leaves exactly those links for last.

Classes are now five for each doubling, not two, and a link has at least the lower of the mean odds at its ends.

| Network | True mean odds | Estimate / truth |
|---|---|---|
| `clustered` | 17.9 | 1.12 |
| The same, 30% rewired | 1.66 | 0.78 |
| The same, mean degree 8 | 18.5 | 0.60 |
| `triangles` | 8.12 | 0.84 |
| `supernodes` | 0.200 | 2.65 |
| `goerli` | 0.179 | 1.82 |
| `hubs` | 0.021 | 1.47 |
| 100 peers, 1,500 random links | 0.435 | 1.62 |
| 200 peers, 2,500 regional links | 0.518 | 1.16 |

With hubs the estimate is high because the generator's first graph has a denser core than its steady state. A real network has no such start, so we left that.

## Against counted false links

Each row is 40 maps of `demo` with 3 turnovers of all links an hour. A new link has nearly the old one's delay, so the delay test hides nothing:

    gossiplab simulate demo --set network.churn.links_per_hour=3 --set network.delay.spread=0 --set network.delay.extra_max=2ms \
      --set network.delay.slow_link_fraction=0 --max-false-links 1000 --seed 200 --seeds 40 --set ...

| Network (peers, links) | Margin of 1.5 alone: false / stated | With 4 s more after the instant |
|---|---|---|
| Small world, 5% rewired (400, 3,200) | 77 / 66 | 88 / 142 |
| Small world, 30% rewired (400, 3,400) | 14 / 7.1 | 13 / 11.7 |
| Power law 2.1 up to 250 (500, 4,000) | 23 / 19.7 | 18 / 26.5 |
| Random (100, 1,500) | 9 / 9.8 | 16 / 13.8 |
| Power law 2.5 up to 150 (800, 8,000) | not run | 7 / 7.7 |
| Regional (200, 2,500) | not run | 11 / 13.0 |

The columns use different seeds. **We expected correct odds to suffice.** Our explanation of the rest is selection: the first probe of a closed link often shows no absence,
because another marker hits its sink, so the link has until the retry to return.

## The closure rate

The risk grows with its square, and `clustered` sees only about 20 closures. Two of six maps passed the limit and placed a second instant, for 60 to 90 s.
The count n is now taken as the root of n(n-1), less one standard deviation of the count at 5% an hour.

The pair of an undetected relay passes in open batches and fails in exclusive ones, exactly as a closed link does. On the twelve peers, 5 of 60 maps withheld
links for that reason. Such a sweep now places a second instant. Its first proofs are then exclusive, and only exclusive passes count as links: 0 of 60, with five peers hidden.

## The order of the proofs

Weights of risk to the power 0.5, 1 and 2 gave 0.033, 0.029 and 0.030 on `clustered` (two seeds each). We kept 1. The order cannot do more, because all
links of a lattice have the same return rate, and a pass takes 17 s.

## What remains

    gossiplab campaign --simulated --generator living --seed 2000 --seeds 200 --parallel 8 --output out/living

| Seeds | Published | All map conditions | False links / stated |
|---|---|---|---|
| 72, early in this work | 72 | 65 | 2 / 0.53 |
| 1000 to 1199, later | 200 | 188 | 0 / 1.20 |
| 2000 to 2199, final | 200 | 188 | 2 / 1.18 |

The target was 190. In the truth, both false links of the last row closed before the instant and reopened after it, within 5 ms of their old delays. Their maps stated 0.002 and 0.021.
The other ten maps are small worlds with 15 or 30% link churn an hour. They were above 0.05, and withheld 2 to 73% of their links.
Credit for the delay test would publish them whole, but a real pair of hosts reconnects with its old delay, so we take none.

## Churn that a small map cannot see

Simulated maps of 6 to 283 links, at 100 to 300% churn an hour, saw hardly any closure and assumed 5% an hour. One that stated 2e-6 had a reopened link.
We tried a floor at the rate of one closure in the observed time, up to 100% an hour, and kept neither version.

| Where the floor applied | Result |
|---|---|
| In each link's risk, with its odds capped at 1 | A static map of 24 links stated 1e-4 instead of 6e-7. On 145 random maps the total rose from 0.15 to 0.22, and as many met all conditions. But the cap made the sweep withhold other links than the riskiest. |
| In the closure rate itself | The forecast remembers its earlier rates, which start at that floor on any network. The test of a new instant after an outage failed. |
