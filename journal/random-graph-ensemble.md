# Comparing a map with random graphs

## Problem

The report compared the map with one rewired graph, so the seed could reverse a conclusion. It also lacked the diameter, the modularity and the
centrality of each peer. All of that had to fit into twice the time of the report, of which the exact betweenness of two graphs took nine tenths.

## Options

| Option | Result |
|---|---|
| All metrics for every graph | Exact betweenness takes 15 CPU-seconds a graph at 15,000 peers and 130,000 links. The ensemble has only its mean, which follows from hop counts. |
| The range of 39 graphs, an exact 95% interval | Not built: a graph costs about 1 CPU-second even without betweenness. |
| Student's prediction interval of 12 graphs, widened to their range (kept) | On 40 random maps, 2.7% of 840 values were outside. The interval is a sixth wider than that of a large ensemble. |
| gonum's `community.Modularize` | It had not finished a map of `living` after 100 s. Our Louvain method takes a fraction of a second, and the tests check it against `community.Q` and NetworkX. |
| A hash set of pairs in the rewiring | 1.4 s a graph, which took the report to about twice its time. Scanning the shorter neighbor list replaced it. |
| Distances from 256 sources at once, as bit sets | 0.35 s for all pairs. A hop visits only the neighbors of changed peers if those are few, so a ring is not quadratic. |

On a simulated map of `living` and two cores, `analyze` took 10.3, 11.2 and 10.1 s, against 6.2, 6.9 and 6.0 s before, run alternately.

Our first Louvain method broke ties by the order of the neighbors, which follows the delays. A map and the true network then had the same links
and modularities of 0.258 and 0.254.

## What a finding covers

Partial peers without a link counted as components, so that the bound would cover every mapped peer. That made a connected network have "at most 208".
They are now outside the analyzed graph, but their undecided pairs still count where a removal may have disconnected a peer.

A broadcast time was a bound for the peers of the map's largest component alone. After a large removal that component is small and fast, while hidden peers keep the network
connected. Tables now give the time to a share of all analyzed peers, and no bound where the map does not reach that share.
