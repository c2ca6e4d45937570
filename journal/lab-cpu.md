# The lab's CPU time and the probers' packets

## Problem

An `observatory` sweep should cost the whole lab 450 CPU-seconds, and the probers 360 packets for each peer. Both are still missed.
[paced-requests.md](paced-requests.md) has the earlier work and the count of packets.

These runs had the whole lab on one virtual 8-core machine, in this order. Packets are `segs_out` of `ss -ti`, averaged over the quarter to two
thirds of the prober connections that it had read before they closed at the end of the sweep.

| Code | Seed | Seconds | Batches | Coordinators | Probers | Emulator | Harness | All CPU | Packets for each peer | For each batch |
|---|---|---|---|---|---|---|---|---|---|---|
| 1cbd5af | 9102 | 119 | 54 | 139 | 272 | 252 | 49 | 712 | 545 | 10.1 |
| c226517 with the slower polls | 9102 | 124 | 62 | 150 | 249 | 255 | 47 | 701 | 558 | 9.0 |
| 8bb8364 | 9103 | 113 | 60 | 139 | 223 | 232 | 44 | 638 | 508 | 8.5 |
| 1cbd5af | 9103 | 142 | 61 | 165 | 305 | 285 | 53 | 808 | 650 | 10.7 |

## Profile

`perf record -a -g` over one run of 61 batches, before the changes to checks and polls:

| Part | CPU-seconds |
|---|---|
| Probers' system calls: writes 58, acknowledgements 60, reads 31, polls 17 | 166 |
| Hosts' system calls: writes 98, reads 13, polls 9 | 120 |
| The rest of the hosts: event queue 47, pools, encoding | 170 |
| The rest of the probers: core, scheduler 24, control connection 22 | 151 |
| Leader: event loop 14, decoding 9, garbage collection 10, jobs | 126 |
| Two followers | 42 |
| Harness: proxies 13, reading observations back 11 | 48 |

Nothing else is large. The cost follows the number of frames, so 450 needs about a third fewer batches.

## Changes

Pairs ran side by side, each with 6,000 peers and 24 probers, on three seeds.

| Change | Gain by itself |
|---|---|
| The witness checks in one batch of eight, until a prober fails | Three pairs: 11% fewer TCP segments for each batch. Probers and hosts used 216, 227 and 221 CPU-seconds against 222, 254 and 249. The half-widths were equal. |
| Polls every 20 ms between waves, and answers acknowledged at once | Three pairs: probers used 96, 104 and 88 against 104, 110 and 96, with 2% more segments for each batch. Map times and delay errors were no worse. |
| At least 1,000 peers for each host, and no blocking poll within 10 ms of input | Not separated. On 32 cores the emulator used 373 CPU-seconds before, and 293 with these and the first row; one run each. |
| Slices instead of maps in the prober | See [simulator-cost.md](simulator-cost.md) |
| Contiguous open writes of a grant, and state encoded on several cores | Not measured separately |

Omitting the witness's check had been rejected, because each failing owner took a batch's absences with it. Now only the first one does: after
any failure or overload, both probers check for two minutes. Simulated `faults` with 4,000 peers took 113 s against 116, on average over eight
seeds that range from 92 to 130 s. That scenario starts with an overload. A first failure without warning was not timed.

| Rejected | Reason |
|---|---|
| Staging in one frame | Not built. By the profile it would save about 9%. A failed owner would keep most credits of its peers for 34 s. |
| A longer delay of acknowledgements | Not built. We found no Linux option for it, and peers retransmit long before the next batch. |
| Sending checks and staging on the arrival of an echo | Not built. It would save two acknowledgements a batch, but put all requests into the wave. |
| Edge-triggered polls | Not built. By the profile they would save about 1%. |
| [Frames of a third where a stalled write keeps credits](lab-cpu-third-frames.patch) | The same eight seeds of `faults`: 111 s against 113, which is within the noise |

## 100,000 peers

At 6.7 times the frames of `observatory`, `large` needs over 4,000 CPU-seconds, so one 32-core machine cannot run it in 120 s.
In its first 40 simulated seconds, the leader's event loop used 21 CPU-seconds: 9 for the calibrator's scan of all entries, 4.5 for
granting the staging, and 3 for updates. The scan is unchanged.

## Wrong guesses

- The scheduler was thought to be 38% of a prober. With 60 probers on a busy machine it is 10%, with the monitor thread.
- Consecutive runs seemed to show 11% less CPU time for the witness's checks alone. A later run of the unchanged code was just as cheap, so
  the pairs above run side by side.
