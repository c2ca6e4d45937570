# Links that close and reopen

All figures are simulated, on 8-core machines.

## Problem

A link that closes after its first proof and reopens before its second can be false. `triangles` had one in 2 of 90 maps, each with an
`expected_false_links` of 0. This network makes it frequent:

    gossiplab simulate demo --set network.peers=400 --set network.links=3400 --set network.topology.model=small_world \
      --set network.churn.links_per_hour=1 --max-false-links 1000 --seeds 120

The count is proportional to the mean of a × b, the seconds from the first proof to the instant and from there to the second.

| State | Mean a × b | False links / maps | For 120 maps |
|---|---|---|---|
| Before | | 47 / 120 | 47 |
| No refresh of first proofs, by mistake, and the first delay test | about 290 | 26 / 60 | 52 |
| A refresh up to the instant, oldest first proof first, and a working delay test | about 58 | 40 / 360 | 13 |
| Faster batches, and further work on the refresh | | 17 / 240, and 26 / 360 on new seeds | 8.6 |

The first delay test took its threshold from the largest disagreement on one side of the instant. One link that had reopened there raised
it to 95-335 ms in 10 of 12 maps. At 8 times the jitter it withholds about one true link in 10,000, which a small map cannot afford. So a
change below twice that threshold is withheld only if over 0.002 reopened links are expected.

## The estimate

| Source of the return rate | Outcome |
|---|---|
| The returns that the sweep sees | Rejected on paper: `triangles` shows under one in a sweep, and that one would refuse the map. Kept for counts far above the next rows. |
| The links that the delay test withholds | Rejected on paper: its false alarms outnumber them on a large network. |
| A steady state among pairs with as many common neighbors | 4.4 against 11 false links on four maps with hubs. |
| The same, with classes of degrees | 5.3 against 11, and 7.7 against 17 on 40 small-world maps. |
| The same, on the links as first seen, times 2 | Kept: 47.7 against 40, 18.6 against 17 and 25.4 against 26 on the maps above. With hubs, 653 against 602. |

The published figure is 1.5 times the last row. It was 30.7 against 20 false links on 280 further maps, of 360 that were started before the run
was stopped. `triangles` published all of 64 maps under defaults, with no false link and estimates of at most 0.019, 0.008 on average. So up to
one map in a hundred can still have one, as seed 88106 did at the third state above.
