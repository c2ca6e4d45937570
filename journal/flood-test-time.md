# The time before the first fill

Figures are simulated.

**Problem.** No fill may precede the flood test, because three full frames close the links of a hidden peer with a lower limit. On `living` the test ended at 116 s,
and the fills followed each other every 1.58 s. Every one of those seconds delays the map.

| Option | Own gain on `living` | Chosen |
|---|---|---|
| Test the clocks with two lone seeds after the first frame | The spacing had been the causal one, because only batches with layers tested the clocks. A gap frame takes 1.27 s instead of 1.68 s, and a fill 1.24 s instead of 1.58 s. The first fill is at 93 s. | Yes. The seeds also give the pool two channels. |
| Fewer gap frames, each from 1 peer in 300 of one region, with the regions in turn | 32 frames would save 14 s, and 40 s if the second frame did not wait for the penalty period | No: see below |
| 64 such frames | The wave is up to 36 ms shorter, so at most 2 s | No. A short echo would have to repeat a set of origins. |
| The first fill as the second full frame | 1.3 s | No. It has many origins, which show fewer peers. |

A shortest-path model with the lab's networks and jitter gave the share of hidden peers that are the first to deliver no frame. Each figure is the mean of three choices of origins.

| Network | 64 single origins | 1 in 300 of a region: 32 frames | 48 | 64 | 1 in 10 of the peers, 64 frames |
|---|---|---|---|---|---|
| 15,000 peers, random | 7.8% | 7.6% | 6.6% | 6.1% | 8.3% |
| 2,000 peers, random | 6.2% | 7.0% | 5.7% | 5.4% | 6.9% |
| 6,000 peers, sparse power law | 42.5% | 45.0% | 42.7% | 41.3% | 42.7% |
| 3,000 peers in one region | 0.0% | 0.6% | 0.3% | 0.3% | 5.3% |
| 6,000 peers, three quarters behind NAT | 27.3% | 36.1% | 30.4% | 26.9% | 42.7% |
| 3,000 peers, small world | 8.3% | 10.8% | 9.6% | 8.5% | 10.3% |

The first row suggested that half of the frames would do. That holds only on large random networks, and least where hidden peers are the majority. So the test keeps its 64 frames.

## Clock drift

From the fifth minute on, most batches fell back to the causal spacing and took 1.7 s instead of 1.2 s. The first guess was load from renewals. The cause was that a path epoch
began whenever a clock estimate had moved by 15 ms, which ordinary drift does in five minutes: with 60 probers, every few seconds. An estimate that follows the drift keeps its error,
so drift no longer counts while the round trip stays the same.
