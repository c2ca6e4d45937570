# Pacing the probers' requests

## Problem

Staging and checks went to all peers at one moment. On several machines the probers lost packets in their own transmit queues, each
loss cost a retransmission timeout, and the next release waited for it. The targets were no loss, 360 packets for each peer in an
`observatory` sweep, and 450 CPU-seconds for the whole lab. The first is met where the machines can carry the wave; the others are missed.

Unless stated, runs used real processes on virtual 4-core machines, with the coordinators on one of 8 cores and the regional delays to
them. Traffic went through user-space tunnels with a queue of 2,000 packets. Such machines differ by up to a factor of 2. Each figure is one run.

## Roofline

A simulated sweep of 1,500 peers had 206 writes for each peer, as many answers, and 183 echo frames. TCP acknowledges a frame within
40 ms, and only the answer to a first staging frame is followed by a write that soon. That gives about 545 packets for each peer.
A write is one system call, and a frame takes four: a peek, a read and two for its acknowledgement. That is about 1,750 for each peer.

| Design | Packets for each peer, calculated |
|---|---|
| Today's | 545 |
| The witness checks in one batch of eight | 460 |
| And staging in one frame | 410 |

So 360 is out of reach with two probers on TCP. The echoes alone are a third of the packets, and no prober can pace them.

## Results

`observatory`, with 12 machines for the emulator and 6 for the probers. The new code also has the truncation test, canaries and deferred markers.

| Code | Seconds | Packets for each peer | Drops at probers | Drops at hosts | Usual wave, ms |
|---|---|---|---|---|---|
| 2190ad8 | 104.7, 106.3 | 677, 680 | 67,241, 33,470 | 23,018, 19,932 | 350 |
| 4b81bd1, then a0a5018, on the same seeds | 97.1, 87.7 | 622, 590 | 0, 0 | 0, 0 | 160 |

| Change | Gain by itself |
|---|---|
| The send window, the quota, the combined check and paced dials (8 + 8 machines) | Drops at probers from 4,006 to 0, their retransmissions from 17,537 to 306, packets from 686 to 651, 102.8 to 98.4 s. The hosts still dropped 54,000. |
| Acknowledging 20 ms after the read (5,000 peers, one machine) | 151 packets for each peer in 14 batches before, and 149 in 15 after |
| A retransmission timeout of 60 ms in the emulator | Not separated from the row above or from deferred markers. Together, on 8 + 8 machines: drops at hosts from 54,100 to 4,640, but 1,313 at probers. |
| A timer descriptor for the tick (5,000 peers, 60 probers, 15 s) | Prober CPU time from 31.0 to 24.1 s |
| Hosts sleep at least 500 µs instead of 150 (4,000 peers, 8 hosts, 15 s, two runs) | Host CPU time from 22.1 to 19.0 s. The median echo lag rose from 0.3 to 0.5 ms, and its 90th percentile fell from 9-13 to 4-7 ms. |
| Early heartbeats only once no write is queued | Not measured separately |
| Commands stamped after the save | One `living` run had five needless clock tests of 0.7 s before, and one run had none after. |

| Rejected | Result |
|---|---|
| The witness checks in one batch of eight (later [adopted until a prober fails](lab-cpu.md)) | `faults`, simulated, 8 seeds: 151 s against 141. A failing owner takes a batch's absences with it. |
| A window of 350 ms, for earlier results | `observatory`, simulated, 8 seeds: 100.2 s against 99.5 |
| Polls every 20 ms | 9% less prober CPU time, but more frames would share a timestamp |
| Raw system calls on the control connection | 24.7 against 24.1 CPU-seconds |
| Hosts sleep at least 900 µs | 17.1 CPU-seconds, at a median lag of 0.7 ms |

## What is left

- **The wave sets the period**, and takes about 0.3 ms for each peer of an emulator machine once that machine is saturated. `large` on 21
  such machines had waves of 1.4 s and a period of 3 s; its probers dropped 2% of their packets, and the run was stopped at 22%. `dense` on 24 had waves of
  0.3 to 0.5 s, and was stopped at 88% after 440 s.
- **CPU time did not fall.** On 19 machines the lab used 709 CPU-seconds against 703. In a prober's profile, the scheduler and the runtime's
  monitor thread took 38%, and socket calls 22%. Pacing spreads the same work over more wake-ups, which took back what the timer gained.

## Wrong guesses

- The probers' own bursts were thought to cause the delay error. With their drops gone, the error of links timed in the wave went from 9.1 to 8.7 ms.
- Moving the acknowledgement behind the handler saved far fewer packets than calculated. As we read the kernel, `TCP_QUICKACK` with the value 2 delays later
  acknowledgements only if one is pending, so the prober now makes two calls.
- The timer descriptor ignores virtual time, and hung the tests that run the daemon in it. They now supply their own sleep.
