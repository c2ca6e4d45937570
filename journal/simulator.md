# What the simulator runs, and its speed

## Problem

Planning and inference need many full-size sweeps on new seeds. A real one takes minutes, more than 60 processes and the
whole machine. A simulator is useful only if its times and its failures predict those of the real system.

## How much of the mapper is real

| Option | Assessment |
|---|---|
| Compute each layer's outcome from the graph | Not built. It has no flood counters, timing or churn within a batch, which is where the errors are. |
| Real engine and pacer, imitated executor | The first plan, dropped before it was written. Stragglers, credits and the check would exist twice and diverge. |
| **Real engine, executor and recorder; a small virtual prober** | Chosen. The executor performs no I/O, so the simulator passes it control messages as values. It costs 9.6 s of 144 s CPU at full size. |
| Real coordinator and prober under `synctest` | Not built. It needs goroutines for 30,000 connections, and their scheduling is not reproducible. |

When the executor later began to delay planning and to collect early hits, the simulator needed three new lines.

## Speed

Each row is one run of `gossiplab simulate observatory --cpu-profile FILE` with seed 1: about 440 layers in 134 simulated seconds.
The 8-core machine was shared, with a load average of 7 to 24, so the profile's CPU times are more reliable than wall times.

| Version | Redundancy test | Whole event loop | Planner and inference | All CPU | Wall |
|---|---|---|---|---|---|
| Frames tested against the receiver's pool | 24.6 s | 83.1 s | 39.6 s | 144 s | 146 s |
| Frames tested against digests; engine in parallel | 6.6 s | 69.3 s | 46.2 s | 136 s | 111 s |

- **Redundant frames are counted but not scheduled.** A peer gets the release from every neighbor, and only the first copy
  matters. A link is FIFO, so its flood window is updated at send time with the arrival time. This was in the first version, and its
  gain alone was not measured. A test compares all echoes with and without it. The first flood drop disables it, because a
  disconnect can lose the frame that made another redundant.
- **Digests** saved 18 s in that test. The wrong guess was that a lookup in the receiver's pool is cheap. It is three
  dependent cache misses, and finding the channel alone took 13.4 s. A filter with a digest is 128 bytes without pointers.
- **The engine runs in parallel** with the virtual time that it is charged. That saves no CPU, and its share of the
  wall-time gain was not separated. The constants of 300 ms and 150 ms are close to what the first profile showed for each batch.
- The event queue is a two-level timing wheel. No heap was measured against it.

The goal was one minute. That was not reached on the loaded machine, and an idle one was not measured. The remaining profile is
flat, and most of it looks like cache misses on pools, closures and recorder maps. The next step would be to divide peers among
threads, with the smallest link delay as lookahead.

Larger networks were run only for their first batches, at a load average of up to 50. Pools grow for 60 simulated seconds, so a
whole sweep needs more memory.

| Network | Simulated time | Batches applied | User CPU, with setup | Peak memory |
|---|---|---|---|---|
| `dense` | 20 s | 9 | 62 s | 1.9 GB |
| 100,000 peers, 866,000 links | 15 s | 6 | 109 s | 5.5 GB |

## Dense networks

A dense network of 20,000 peers with hubs took over 30 minutes. The profile showed cache misses, at 300 to 400 ns each in a
virtual machine. Each row adds to the one above, with the same mapper: the first 25 simulated seconds of `hubs` with 8,000 peers and
320,000 links, in three alternating rounds. The machine had a load average of 10 to 80, so only the total is clear of the noise.

| Change | User CPU, s | System CPU, s |
|---|---|---|
| None | 17.1, 19.5, 13.0 | 1.1, 1.2, 0.9 |
| Inline flood windows, contiguous channels, no closure for a frame, digests that predict the release | 14.8, 16.8, 12.2 | 1.1, 1.5, 1.3 |
| Prefetching, and chunks in the event queue | 17.8, 13.8, 12.0 | 1.0, 0.9, 0.9 |
| Huge pages for the heap | 12.9, 10.7, 10.5 | 2.7, 2.5, 2.3 |

At 20,000 peers and 800,000 links, side by side on an 8-core machine, f3e1da1 ran 338 batches in 520 s and the new code 310 in
440 s, with 1.6 million and 0.2 million pairs left undecided. Neither run was completed. The gain for each batch is small because
the simulator had meanwhile begun to run the real prober core and calibration.

Pools and links were then 110 of 648 CPU-seconds, and 29% of the main goroutine. The wrong guess was that they dominated. Dividing peers
among threads could save at most that share, and was not built. The rest is the event queue, the probers, the leader and the planner.

## Extrapolation

`--time-limit` extends the line of decided pairs. That suits a baseline with a constant rate. The default planner first finds
links and decides few absences: after 20 s of `dense` the line gave 18 hours. The output therefore states its assumption.
