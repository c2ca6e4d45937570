# Timing echoes

## Problem

At full size the median delay error was 157-286 ms on 8 cores and 27-43 ms on 32, against a median delay of 56 ms.
Probers used 360-500 CPU-seconds a sweep. The first guess, from a loopback benchmark, was that the wait in the prober dominated.

## Where an echo waits

Real `observatory` runs, each on one 8-core virtual machine, seed 101, one run a row. Such machines differed by
up to 1.5 times in speed, so the emulator's CPU time is given as a reference.

| Version | Median error, ms | Prober CPU, s | Emulator CPU, s |
|---|---|---|---|
| A goroutine for each connection, `time.Now` | 157 | 363 | 208 |
| Kernel timestamps; blocking `epoll_wait`, then a pause of 4 ms | 129 | 249 | 197 |
| The same with a pause of 10 ms | 124 | 248 | 213 |
| The same as the second row on one thread (a slower machine) | 234 | 317 | 269 |
| Timed polls every 10 ms that share the tick's wake-up, and faster emulator hosts | 46 | 184 | 153 |
| Plus one thread, and the mapper at idle priority | 47 | 175 | 219 |
| Plus acknowledgements delayed until the read | 41 | 148 | 179 |
| Plus 8 hosts instead of 6 | 26 | 112 | 156 |

The guess was wrong. The prober and its socket accounted for about 30 of 157 ms, and kernel timestamps remove both. The rest
is the wait for the host's write: a median of 30-400 ms on 8 cores, and 0.3-7 ms (90th percentile 11-55) on 32. A loopback
write costs 15-18 µs in the kernel, and a release needs 30,000-60,000 within about 150 ms. [queue-waits.md](queue-waits.md) continues from there.

## Polling

A timer wake-up of an idle Go process cost 150-200 µs on a busy virtual machine, and about twice that with a blocking system
call, which restarts the runtime's monitor thread. That is why 4 and 10 ms cost the same while the poller still blocked.
A raw `nanosleep` cost 70-100 µs, but would hold the prober's only thread.

A read returns the time of its last byte, and the kernel merges queued packets. In a loopback test with three frames 3 or
15 ms apart, 0 of 120 connections kept three times with immediate acknowledgements, and 120 of 120 with delayed ones; 50 ms
apart, none did. The poller therefore delays acknowledgements until the read, peeks, and reads frame by frame.
At full size 3-8% of the samples still have an end that is only an upper bound.

Forty-eight steps of the system clock, of 20 s and 30 ms in both directions, during a real sweep of 2,000 peers left
a coverage of 99.0% and a median error of 1.09 ms.

## CPU roofline

A peer costs the probers about 3 writes and 6 reads with their acknowledgements in each batch: an estimated 130 µs, or
80-100 s for 40-50 batches. Probers now use 153-165 s on 32 cores and 192-245 s on 8. The whole lab uses 577-608 s and
526-660 s, against a target of 450. In a profile before the change to one thread, the Go scheduler took more than the reads or the writes.
Not tried: polls every 20 ms, and fewer queries for each batch.
