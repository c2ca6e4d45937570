# Timing links outside the wave

The later changes are in [mixed-batches.md](mixed-batches.md) and [delay-episodes.md](delay-episodes.md).

## Problem

Every proof was timed while a release made all peers echo. Without the [queue correction](queue-waits.md), `observatory` on 15 machines had a median
error of 13.9 ms and a half-width of 75 ms. Two samples of a link differed by 56 ms there (standard deviation), by 200 ms on one 8-core machine, and by 2.9 ms
with jitter alone.

Unless stated, machines have 4 cores, and their traffic passes through a tunnel in user space. Between two idle ones, a round trip took at least 2.2 ms,
4.2 ms in the median and 9-10 ms at the 99th percentile: 1.0-1.3 ms of jitter each way, on top of the emulated 2 ms. Other parts of the mapper changed between these runs.

## Options

| Option | Outcome |
|---|---|
| Batches of 9 deferred layers, with a window of 3.6 s | Not built. A prototype needs 7.3 s for each: 1.2 layers a second. Nine replacements in a second also need a new budget argument, which fails for a hidden peer with a lower bump. |
| 2 or 3 deferred layers in the quiet part of a normal period | Chosen. 2.5 layers a second, or 1.3-1.7 while a peer relays unstaged. The guard counts each role as a sink role, so its argument is unchanged. |
| The same probes as proofs | Chosen. Inference needed no change. Simulated with timing forced, `observatory` at 2,000 peers took 80.1 s against 78.9, and degree 80 at 5,000 peers 253 s against 243. |
| Deferred and ordinary layers in one batch | Not built. The check would wait 0.9 s longer. Estimated to save 8-18 s on `hubs`, and little elsewhere. |
| Markers that travel along chains of sinks, with no injection | Not built. Estimated at a quarter of the peers in a layer, and 7% at degree 80. |

A layer of stars gives 0.8 samples for each peer, and one of single sinks 0.45. Without lag 99.9% of the probes hit. With it, 95-98% do, and 87% on `dense`,
because the planner's delays come from waves.

## Results

Real processes, with the delays between probers and coordinators. All were `good` and met the delay conditions, unless marked.

| Network, machines | Seeds | Map time, s | Median error, ms | Half-width, ms | Coverage |
|---|---|---|---|---|---|
| `observatory`, 15, no timing batches (`degraded`) | 501 | 89 | 13.9 | 75 | 99.96% |
| `observatory`, 15 | 502, 506, 508, 509 | 92, 115, 105, 91 | 1.77, 1.45, 1.32, 1.50 | 5.86, 5.85, 4.77, 5.14 | 96.8-98.6% |
| `living`, 15 | 506, 508, 509 | 142, 129, 127 | 1.51, 1.46, 1.41 | 5.85, 5.26, 4.98 | 97.5-98.3% |
| `large`, 51 | 507 | 283 | 1.45 | 5.72 | 98.5% |
| `dense`, 36 | 507 | 613 | 1.51 | 5.47 | 97.9% |
| `hubs`, 13 (missed both limits) | 503 | 295 | 2.01 | 7.16 | 96.7% |
| `observatory`, one of 8 cores | 502, 505 | 114, 122 | 1.47, 1.36 | 5.76, 5.30 | 97.7-97.9% |
| `faults`, the same | 502, 505 | 177, 180 | 1.48, 1.40 | 5.69, 5.60 | 97.7% |
| `living`, the same | 502 | 171 | 1.39 | 5.22 | 97.7% |

Four earlier runs on 13-15 machines missed the half-width, at 6.6-7.4 ms. Samples after the proofs took about 25 s of `hubs`, 100 s of `large` and at least 95 s of `dense`.
Those three ran their second proofs in ordinary batches, and were not measured again after the last changes below.

## What each part of the estimator gains

Replays of real runs, with one part removed. Cells are median error / half-width, in ms.

| Version | `observatory`, 15 machines | `living`, 15 machines | `faults`, 8 cores |
|---|---|---|---|
| All parts | 1.63 / 5.90 | 1.75 / 6.77 | 1.40 / 5.60 |
| One noise model for both kinds of sample | 2.12 / 31.6 | 2.32 / 30.6 | |
| No noise level for each period of the window | 1.64 / 6.06 | 1.75 / 6.87 | 1.72 / 8.08 |
| No correction for the answer's own jitter | 1.70 / 5.90 | 1.79 / 6.76 | |
| Neither that nor the jitter from quiet pings | 1.77 / 5.86 | 1.91 / 6.67 | |
| Waves at their full weight in the fit | 1.66 / 5.79 | 1.78 / 6.68 | |

The last matters where the probers of one region share a queue: a milder discount gave 85% coverage on synthetic input, against 98%.

## What failed

- **Slowing down after each lagging window.** A result arrives three batches late, so the windows ended too long and the first ones were useless: 7.1 / 43 ms on 8 cores.
  The lag of waves now predicts the window.
- **Jitter from round trips under load** was 2.7-2.9 ms against a true 2, which lowered every delay and raised the grade's limit.
- **The lowest calibrated jitter as a hard cap.** One early round of 1.1 ms took the coverage to 94% in about 2 of 100 simulated sweeps. The cap is now tight only when waves lag.
- **Deferring strict proofs only above a fixed rate.** It assumed the ordinary yield without lag. With lag, `dense` proved 10,500 links in a batch, and the pass took over 145 s.
- **Only proofs as samples.** Peer churn voided over half of the deferred proofs. A simulated case went from a half-width of 11.9 ms to under 6 when their hits counted.
- **Giving up a link after two failures.** The waves had understated its delay, so it failed the same way again. 6% of `dense` kept estimates from waves, and its broadcast time was 19% low.
  Learning delays from deferred hits, and allowing 100 ms for each failure, took that share from 6.8% to 0.2% in a simulation with queues.
- **Repeating lagged samples without limit.** On a machine that always lagged they starved the last second proofs, until the phase ended as stalled.
- **Bounds from residuals alone, when even the windows lag.** Simulated at 1,300-4,000 packets a second, coverage fell as low as 79%. With margins for the shared lag it is 96.7% or more.

## Small maps

Maps of 56 links without jitter, on a busy machine, had 87-98% coverage in four runs. Most echoes were within 0.2 ms, but the emulator's lag was 7 ms at the 99th percentile, and so few residuals hid that.
The round trips show that tail, so it now bounds the noise from below. Sixteen further runs had 97.8-100%, at about twice the half-width. Without the bound those sixteen had 95.3-100%.
