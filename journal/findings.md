# Exact centrality, and a month of maps in 30 seconds

All times are from one 8-core virtual machine, at 15,000 peers and 130,000 links. Its speed varied: the same earlier
program took 2.1-3.7 s for one analysis within ten minutes.

## Centrality

The default ranking sampled 256 sources without saying so. On a simulated map of `observatory.yaml` (seed 71), one of its ten
peers was in the exact top ten, and its highest value was 2.4 times too high.

| Analysis of that map and its random graph | Time |
|---|---|
| 256 sources | 2.1-3.7 s |
| All sources, textbook Brandes (one run) | 43.8 s |
| All sources, recorded arcs, and broadcast intervals | 5.8-6.2 s |
| The same with the bucket queue below, in the machine's slow period | 5.8-7.7 s |

Textbook Brandes scans all 260,000 arcs twice for each source, with an unpredictable branch on each. The search now records only
the arcs of shortest paths, without a branch, finds the last depths from the few unreached peers, and accumulates over the
recorded list. These three changes were not measured separately. The top ten equal those of the textbook version.

A coordinator gave an analysis a quarter of its cores, which is 12 s here. It now does so only while it leads a sweep.

## Trends

The estimate was 1.5 CPU-seconds for each map. The first version needed 4, and 76-79 s for 120 maps: a search with a binary heap
took about 9 ms, not the 3 ms assumed, and was 47% of the profile. Parsing links, mostly their evidence, was 17%, and the
pipeline's loading stage was serial.

| Change | Effect |
|---|---|
| A circular queue of 1,024 unsorted buckets, and sorting only the bucket of a percentile | By itself: a what-if request fell from 1.3-1.4 to 0.5-0.6 s |
| Also skipping evidence, 4 removal orders instead of 20, and whole snapshots concurrently instead of a three-stage pipeline | Together: 120 maps in 17-29 s |

Storing each map's metrics at publication was rejected: it adds a stored format, and does nothing for downloaded files.

The first life table labelled a row with the mean age of its links. With unequal intervals, a test with a known rate showed a
survival of 0.27 where 0.22 was true, because the product also covers steps of cohorts that never reach that row. The age is now
the sum of the rows' mean step durations. On five simulated sweeps of 800 peers with dead entries, aliases, hidden peers and a
churn of 5% an hour, the trend reports 5.04%.

## Smaller decisions

- **Broadcast intervals** put every link at one bound. Independent errors would give a narrower interval, but the errors of links
  that share a peer or a prober need not be independent.
- **A withdrawn map stays `latest`**, because numbers never decrease, and its JSON stays unchanged. The reason therefore travels
  in a header and in every derived result, and is part of each cache key.
- **Attribute values ignore case.** With exact comparison, `country=CH` silently kept a peer spelled `ch`.
- **Exports omit aliases but keep unknown entries**, with their status: a dead entry cannot be told from an unreachable peer.
