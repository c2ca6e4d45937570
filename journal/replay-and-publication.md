# Replay and publication

## Problem

A new leader applies all saved events before it resumes a sweep. That took 8 s for 29 batches at
20,000 peers on 4 cores; the target is 1.5 s for a whole 15,000-peer sweep. Publication took 4.3 s
at 15,000 peers and 6.1 s at 20,000. Neither change may alter a byte of the snapshot.

## Method

A temporary benchmark saved a sweep's events to a three-member archive on disk, in one process on
4 cores of an 8-core machine. It timed `ReadEvents` with `Engine.Apply`, then `BuildSnapshot`, then
`Publish`. There were two inputs:

- simulated: `gossiplab simulate observatory`, seed 1, with 45 batches and 129,947 links;
- real: the evidence archive of an earlier 15,000-peer cluster run with 85 batches. The engine
  publishes 75,857 links from it, before and after the changes.

For each input, the printed prefixes of the document's SHA-256 and of the evidence digest were equal
in every version that ran.

The first profile (real input, 6.3 s) had 2.8 s in the pair matrix, 1.0 s in trials and 0.7 s in
`delay.AddResult`, all on one core. Reading and decoding, the first suspect, blocked for only 0.9 s.

## Results

The input is the simulated sweep. Each row adds one change to the row above, and the versions ran
alternately. **Other jobs shared the cores**: the load average rose from 2 to 25, and run 3 shows it.
Differences under about 0.3 s are within the noise.

| Replay | Run 1 | Run 2 | Run 3 | Mean gain in runs 1 and 2 |
|---|---|---|---|---|
| Before | 4.30 s | 4.85 s | 4.18 s | |
| Update each matrix row once for all layers, with rows in parallel | 3.14 | 3.13 | 4.43 | 1.44 s |
| Group hits and collect absence verdicts with layers in parallel | 2.66 | 2.99 | 2.75 | 0.31 |
| Decode the next events during `Apply` | 2.43 | 2.76 | 2.92 | 0.23 |
| Run `delay.AddResult` concurrently with inference | 2.50 | 2.35 | 3.58 | 0.17 |
| Subtract three layers in one pass over a row | 2.35 | 2.01 | 3.25 | within the noise; about 0.6 s less CPU time |
| Preallocate the estimator's readings (90 MiB less allocation) | 2.17 | 1.99 | 3.03 | 0.10 |

One run of the second-last version at a load average of 2 took 1.49 s. The first `GetProgress` after
a replay adds 0.2 to 0.3 s.

| `BuildSnapshot` | Run 1 | Run 2 | Run 3 | Mean gain in runs 1 and 2 |
|---|---|---|---|---|
| Before any change | 1.70 s | 2.22 s | 1.81 s | |
| The same code after the first four replay changes | 2.21 | 2.40 | 2.94 | |
| Build evidence and coverage during the delay estimate | 2.38 | 2.32 | 2.48 | none measured; a profile shows 0.3 s of overlap |
| Compute samples, transits, phases and bounds with links in parallel | 1.60 | 1.38 | 2.45 | 0.86 s |
| Preallocate equations and pairs (156 MiB less allocation) | 1.49 | 1.30 | 1.65 | 0.10 |

`Publish` takes 0.5 to 0.6 s before and after; it already compressed chunks in parallel. The benchmark
therefore explains only about 2.5 s of the 4.3 s of a running cluster. The rest was not located.

Parallel tasks write disjoint elements, and every floating-point sum keeps its order. The result
is therefore independent of the core count.

## What failed or remains

- The first row loop skipped zero words and iterated over the layers inside each word. It used 1.3 s
  of CPU time on the first half of the sweep; the loop without that branch uses 0.5 s on all of it.
- `applyMarker` is the largest serial part (0.7 s). Each trial can change the candidate links that the
  next marker reads, so a parallel version would change results.
- Reflective CBOR decoding uses 0.8 s of CPU time. It overlaps `Apply`, so it matters only on busy cores.
- The least-squares fit (0.6 s) is serial, because partial sums would change its rounding.
- Replay time still grows with the batch count. A follower that applied events as they were committed
  would need no replay, at the cost of one engine's memory on each coordinator. It was [built later](leader-takeover.md).
