# The simulator's time for `mainnet`

## Problem

`gossiplab simulate mainnet` should take 240 s on 8 cores. That is still missed. All figures are single runs with seed 7101 on one
virtual 8-core machine, which is slower than the one on which 1cbd5af took 323 s.

| Code | Batches | Wall, s | User CPU, s | Other load |
|---|---|---|---|---|
| 1cbd5af | 340 | 410 | 645 | One or two other simulations |
| 68a79cc | 296 | 371 | 514 | The same, and its own profiler |
| c226517 | 300 | 324 | 509 | None |

The mapper changed too. For each batch, CPU time fell by 11%.

## Profile

At 68a79cc the main goroutine ran for 281 s, and waited about 90 s for planning and inference, which overlap only their virtual duration.

| Part of the main goroutine | Seconds |
|---|---|
| Pools and links | 108 |
| The probers' cores | About 75 |
| The event queue, with prefetching | 35 |
| The leader's event loop | 30 |

No function took more than 7% by itself. The hot lines are the first reads of a pool, a link or a connection.

## Changes

| Change | Gain by itself |
|---|---|
| Slices instead of maps in the prober | `living`, side by side: main goroutine from 116.5 to 108.5 s |
| Reused request buffers | Garbage collection from 11.0 to 8.3 s in that experiment |
| Prefetching in four dependent stages, down to the versions (rejected) | None: together with the row above the main goroutine stayed at 108.7 s, because prefetching rose from 5 to 18 s |
| Connections are scanned every 500 ms while none changes | The timers fell from 4% to 1% of the main goroutine |
| No search for a channel ID above all earlier ones | The search fell from 20 to 13 s |
| Digests for ignored channels, a bit set of closing links, and chunk lengths in the wheel's buckets | They address 32 s of the profile. `hidden-majority` with 2,500 peers fell from 18.7 to 17.3 CPU-seconds, with the same output. |

The wrong guess was that independent cache misses would overlap, as they did for link frames. Probably the page walks of a virtual
machine serialize them.

Running the probers on a second thread was not built. The shortest prober connection allows a lookahead of about 2 ms, which is
under 1 ms of work for each handover. We estimated 20% less wall time and more CPU time, and campaigns are limited by CPU time.

## Sweeps that mostly wait

A default sweep of 2,000 peers takes 85 CPU-seconds, and its profile is flat: the leader's ticks 21%, the planner and inference 18%,
the probers' ticks 15%, pools and links 15%, and the event queue 8%. The figures below are CPU times of `simulate two-link-relays`, run side by
side on a loaded machine, where equal runs differ by about 10%. Each variant wrote the same `report.json`.

| Change | Before | After | Kept |
|---|---|---|---|
| No delay fit between two rounds of the sampling stage (seed 6; seed 7 does not sample) | 73 s | 47 s | Yes |
| The available early peers are listed once in a tick (seeds 6 and 7; 4% of a profile) | 73 s, 45 s | 76 s, 41 s | Yes, but the gain is within the noise |
| Profile-guided optimization (800 simulated seconds, twice) | 21 s, 20 s | 22 s, 20 s | No |
| `GOGC=400` (the same) | 21 s, 20 s | 25 s, 19 s | No; it doubles the memory |

Longer ticks would save at most the first and third shares, but would change the pacing that the simulation is meant to test.
