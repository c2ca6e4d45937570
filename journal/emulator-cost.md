# The emulator's CPU time and the lag of echoes

## Problem
An `observatory` sweep cost the hosts 230 to 310 CPU-seconds on 8 cores, and their lag was inside every delay sample.
The targets were 120 CPU-seconds and echoes less than 1 ms late. Both were missed on 8 cores.

Each run below had the whole lab on one virtual machine. Such machines differ by up to 1.5 times in speed, and the
mapper changed between the experiments, so only rows of one table compare.

## Roofline
Microbenchmarks on a shared 8-core machine, with 8,000 loopback connections that were idle for 0.7 s:

| Operation | Cost |
|---|---|
| Dependent read in 256 MiB | 310 to 400 ns; 195 ns with huge pages |
| Write of 200 bytes, waking nobody | 13 µs; 11 to 13 with Reno instead of BBR; 9 to 11 with delayed acknowledgements |
| Read, with its share of `epoll_wait` | 4 µs |

A release causes 30,000 writes and reads, or 0.5 CPU-seconds in the kernel, and 260,000 link frames, which take about as
much again. All are due within some 100 ms, so 8 cores cannot be punctual while each echo crosses a socket of its own.

One sweep after all changes had 23.7 million link frames and 13.2 million frames on prober connections, and cost 268
CPU-seconds. Scaled from a 20 s profile: socket writes 117, reads and polls 21, events and pools 55, decoding 25, garbage
collection 14, the runtime's monitor thread 12. The system calls alone exceed the target. Only fewer frames would reach it.

## What each change gained

| Change | Gain by itself |
|---|---|
| Timing wheel instead of one heap | Queue code fell from 5.3% to about 3% of the profile |
| Prefetching the pools of queued frames, with fixed-size chunks in the wheel | The three functions with the most cache misses fell from 10% to 5% of the profile, and prefetching took 3% |
| Inline flood windows, contiguous channels, a slice of link ends, raw system calls, kernel receive times | Not measured separately |
| A queue of its own for writes | Not measured separately. Under overload, link frames are late by 24 to 32 ms in the median, and echoes by 213 to 229 ms |
| A host for each core | See the last table |

Three 8-core machines each ran every variant once, in rotated order:

| Variant | Host CPU-seconds | Frames, millions | Lag p50, ms | Lag p99, ms | Median delay error, ms |
|---|---|---|---|---|---|
| f3e1da1, with its own mapper | 311, 251, 247 | 26 to 27 | 721, 475, 475 | 1,966, 1,573, 1,311 | 408, 289, 250 |
| All changes (kept) | 274, 263, 260 | 34 to 37 | 57, 31, 25 | 557, 475, 393 | 70, 57, 59 |
| And huge pages | 264, 263, 263 | 37 | 37, 35, 29 | 459, 475, 410 | 56, 61, 54 |
| And a nice value of -15, on other seeds | 353, 287, 303 | 41 to 43 | 27, 3, 4 | 590, 311, 311 | 70, 53, 56 |

A frame became about a quarter cheaper, and the newer mapper caused a third more of them. These delay errors predate
the estimator's correction for queues.

On a 32-core machine, alternating, with one seed and with huge pages:

| Hosts | Host CPU-seconds | Echo lag p50, ms | Echo lag p90, ms | Median delay error, ms |
|---|---|---|---|---|
| 16, fully connected | 378, 366, 373 | 4.4, 1.4, 3.5 | 32, 20, 28 | 8.2, 5.4, 7.8 |
| 30, in a grid (kept) | 497, 524, 524 | 0.4, 0.6, 0.5 | 12, 14, 13 | 3.7, 4.0, 3.3 |

More hosts cost 40% more CPU time and halve the error. Those cores would otherwise be idle.

## Rejected, and wrong guesses
- The guess was that user space dominated, and that a write would cost 10 µs once probers polled. It still cost about 18 µs.
- **Huge pages** gained nothing measurable in hosts, whose misses are mostly in the kernel.
- **A higher priority** needs privileges and did not lower the error.
- **A 100 µs scheduler slice**, and **a garbage collection target of 300%** with 70% more memory, showed no gain in one run each.
- **Writing due echoes between the reads of a poll** took 15% of the profile while no link frame could run. Late link frames change
  what peers relay, whereas late writes keep their order. Events now preempt writes after 1 ms.
- **Omitting frames that are predicted to be redundant**, as the simulator does, was not built. A failed host or a disconnect can
  lose the frame on which the prediction rests.
