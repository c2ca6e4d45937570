# The leader's CPU time and memory

## Problem

The leader used 120 to 156% of a core during the passes of `living`, and six cores for 4 s to publish. The aim is `large` (100,000 peers, 15% of them hidden, with churn)
at a median batch period of 1.5 s and within 4 GiB. **That is not reached, and `large` was not run.**

## Method

A temporary wrapper recorded every call of the engine in a simulation, and a temporary program repeated the calls, with the verifier. It printed a digest of all plans and one of the map.
The recordings are `living` at 15,000 peers (seed 65002, whole) and at 50,000 (seed 65005, up to the wait), and `hubs` and `mainnet` (seed 65004, up to the second screening).
None has batches for hidden peers. The machine was overloaded, and equal runs differed by about 10% in CPU time.

## Where the time goes

This is a profile of the real processes of `living`, seed 65101, in which the leader changed four times. The leaders used 572 CPU-seconds in 902 s.

| CPU-seconds | What | Grows with |
|---|---|---|
| About 170 | The engine and the verifier. In a replay, planning has 38%, surveys and the delay fit 38%, `Apply` 15% and the snapshot 7%. | Links, and pairs |
| 110 | The Go scheduler: wake-ups, sleeps and its monitor | Reports and jobs a second |
| 100 | The event loop, on one thread: renewals 17, placement 16, updates 14, calibration 11. No function has over 6% by itself. | Peers |
| 61 | Receiving and sending control messages, of which decoding is under half | Peers and probers |
| About 60 | Raft and the store | Bytes |
| 49 | Garbage collection | The heap |

In `hubs` and `mainnet`, planning is 67% and 59% of the engine's time, and `scoreSink` over a third of that.
The simulator itself, in the first 420 s of `nat-majority`, spent 51% in the peers' pools and links, on cache misses, and 4% in the engine. Nothing there was cheap to remove.

## Changes

Each kept change gave the same digests, except that the last was checked only by the tests.

| Change | Gain by itself, in CPU time at 15,000 peers | Kept |
|---|---|---|
| The undecided pairs of a map are found in tiles of 1,024 columns, with a table of partners for each level | `BuildSnapshot` from 9.8 and 12.4 s to 3.5 to 4.4 s | Yes |
| They are visited as bits, and not stored as lists | Each joiner or leaver has a pair with every peer. By calculation, 2,400 of them at 100,000 peers took 1.9 GB, and now take at most 0.63 GB. | Yes |
| A run records whether it has an exclusive trial | The whole replay from 160 to 131 s, side by side. The profile explains only about 8 s of that. | Yes |
| A trial records that its holders are absent, and the graph's adjacency is read before the marker | None: 131 against 145 s side by side. The misses moved to the next read. | No |
| The planner skips the options that a sink can no longer serve | None: `scoreSink` 17.9 against 17.6 s | No |
| `weighPairs` without branches | A loss: 7.0 against 7.8 s | No |
| `subtractAbsent` without branches | About 12% of that function, after scaling by unchanged code | No |
| Each peer records whether it can show an absence | `GetCondition` from 2.5 s to below the profile's threshold of 0.8 s | Yes |

The two changes of the planner were compared by their own functions in a profile, because the builds differed elsewhere too.
The wrong guess behind them and `subtractAbsent` was that branches are mispredicted. The engine waits for the first read of each link and peer instead.

`carrier.NewGraph` needed no change. It allocated 77 MB of 9.5 GB in the first 30 results at 50,000 peers.

## The roofline of a batch

| For each batch | 15,000 peers | 50,000 peers | 100,000, extrapolated |
|---|---|---|---|
| The engine's CPU time in `discover` | 0.56 s | 2.9 s | 8 s |
| In `screen` | 1.05 s | 3.9 s | 8 s |
| Its serial part, over the sweep | 0.14 s | | 1 to 2 s |
| The encoded result in `screen` | 1.3 MB | 4.1 MB | 8 MB |
| The event loop's share of one core, over the sweep | 11% | | 75% |
| The live heap | 340 MiB at the control pass, 550 MiB with the map | 1,114 MiB at the wait | 3 to 4 GiB, before garbage |

An estimate of the least CPU time at 100,000 peers, of which 85,000 are reachable:

| Seconds | What |
|---|---|
| 0.1 | Decoding 8 MB |
| 0.2 | Reading and writing the pair table once, in discovery: 0.9 GB at 10 GB/s |
| 0.05 | About 150,000 new trials, with three cache misses of 100 ns each |
| 0.15 | Reading both ends of 630,000 links a few times for each of six layers |

The engine is about 16 times above that sum of 0.5 s. What stands in the way, in order:

1. A survey reads every unfinished link again after each result, although a batch changes about a tenth of them. It needs to know which outcomes a result can change.
2. The planner scores all candidates again in each round of each layer, from arrays that exceed the cache.
3. Inference and planning take turns on one engine, so their serial parts add up to the whole period.
4. The event loop would be saturated in the passes. Renewals, placement and calibration each visit all peers.
5. The trials of all links are a fifth of the heap, and the pair table is 0.9 GB during each discovery. With churn, its rows stay bitmaps afterwards.

## The simulator's costs

| Job | Real, at 15,000 peers (seed 65101) | Simulated before | Simulated now |
|---|---|---|---|
| A plan | 150 to 230 ms; 470 in `screen`; 25 for most batches of `prove` | 230 | 230; 515 in `screen` |
| An inference | 90 to 145 ms | 105 | 150 |
| The delay fit and the snapshot | 3.3 + 1.5 s | 2.1 s | 4.4 s |
| A load by a follower | 15 to 177 ms | 5 | 80 |
| A load after a restart, of 152 events (`outages`, seed 60101) | 2.57 s | 5 ms | 80 ms, and 38 ms for each result |
| The first survey | 0.3 to 1.6 s on two cores, in a replay | 0 | 550 ms |

The term for all pairs in an inference is fitted to the growth of its CPU time up to 50,000 peers. Those in the survey and the snapshot are the measured times of their matrix passes at 15,000,
divided among five to ten cores. A plan that finds no work, or repeats an earlier one, is still charged in full.
