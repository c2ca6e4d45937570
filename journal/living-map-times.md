# Map times of living networks, against their targets

[Performance](../docs/performance.md) has the method and the current runs.

## After the work on pacing and samples

The runs are of c51b3cb. Four later fixes changed the canaries and one rule of inference. With three of them (e7a050f) we ran only `living` and `observatory` on 8 cores,
`long-tail` (224.4 s, against 228.7) and `clustered` (150.1 and 149.8 s, against 145.6 and 146.6).

| Scenario | Target | Result | Where the excess goes |
|---|---|---|---|
| `living` | 120 s | Met on 32 cores and on 15 machines | |
| `observatory` | 86 s | Met on 32 cores; 90-91 s on 15 machines | 23-27 s from the first exclusive batch to the snapshot, against 17-19 s, at twice the lag or more |
| `hubs`, `goerli`, `low-budget` | 245, 175, 225 s | Met; `hubs` on one seed | |
| `hidden-majority` | 130 s | 129-135 s | Departures void proofs of the first exclusive pass |
| `stale-crawl` | 90 s | 94-104 s | The first plan comes after 10-12 s, not 6-7. One run of an earlier commit took 86 s. |
| `clustered` | 140 s | 150-191 s | The waits after canary bursts. The slowest run was not traced. |
| `long-tail`, `supernodes` | 225, 220 s | 229-239, 255-294 s | [Discovery among hubs](planning-waste.md) |
| `mainnet` | 330 s | 392 s | The same, and voided proofs: the instant comes at 274 s |
| Faults | 1.3 times | 1.39-1.56; 1.47-1.80 on `living` | Stalls, reserved credits and clock tests lengthen the period; the layers stay the same |
| Lab CPU time, packets for each peer | 450 s, 360 | 550-569 s, 514-555 | [Both follow the number of frames](lab-cpu.md) |
| 200 random living networks, simulated (seeds from 3000, e7a050f) | 190 meet all conditions | 194 | Six small worlds publish 24-57% of their links |

Run alternately on 32 cores, 1cbd5af took 100.8, 96.7 and 96.9 s for `observatory`, and 809-876 CPU-seconds. No other scenario was timed alternately.
`dense` and `large` were not measured again.

Intermediate commits were slower on 32 cores, with one seed each. ca4e1ed took 88.8 s for `observatory`, 113.8 s for `living`, 136.0 s for `faults` and 180.9 s for `living` with faults.
ca294cb took 88.0 s for `observatory`, and 145.4 s for `living` with faults. On a saturated 8-core machine, two intermediate runs of `observatory` took 126 and 136 s, against 115 s at 1cbd5af.
The later run of 99.6 s was on another machine.

## Release 1cbd5af

No scenario meets its time on all three seeds; `living` on 32 cores and `low-budget` meet it on two.
No sweep was refused or stalled. The delay targets are mostly met, and timing batches are part of the missed times.

| Scenario | Hardware | Commit | Target, s | Seconds | Where the time goes |
|---|---|---|---|---|---|
| `living` | 32 cores | see below | 120 | 130, 113, 112 | The slow run took 31 s after the instant, at a lag of 18 ms; the others 15 s, at 6 ms |
| `living` | 19 machines | c78f45d | 120 | 121-130 | 21-29 s after the instant |
| `observatory` | 32 cores | see below | 86 | 97-98 | 33-34 s after the instant, against 19 s at 2190ad8 |
| `observatory` | 19 machines | c78f45d | 86 | 90-98 | Deferred second proofs have 3 layers a batch |
| `hidden-majority` | 19 machines | 61efa0d | 130 | 149-161 | First proofs end at 123-144 s |
| `hubs` | 19 machines | 61efa0d | 245 | 266-291 | About 1,180 layers; 985 in a simulation without queues |
| `mainnet` | 19 machines | c78f45d | 330 | 421-439 | 1,800 layers. The last 5% of the first proofs take 110 s |
| `dense` | 57 machines | c78f45d | 380 | 486 | All second proofs were complete at 380 s; the batches of the next 97 s added no link |
| `large` | 57 machines | c78f45d | 120 | 185 | Batches 2-3 s apart, and 10 s at the end. The hosts' transmit queues dropped 500,000 packets |
| `stale-crawl` | 8 cores | 61efa0d | 90 | 90.3-93.6 | 26-28 s after the instant |
| `clustered` | 8 cores | 61efa0d | 140 | 154, 271, 158 | The instant comes at 110-115 s. One sweep discarded its second proofs at 148 s and took another instant at 180 s; the trigger was not determined |
| `supernodes` | 8 cores | 61efa0d | 220 | 313-416 | 1,540 layers or more. The last 10% of the first proofs take 110 s |
| `long-tail` | 8 cores | 61efa0d | 225 | 262-279 | First proofs end at 184-202 s |
| `goerli` | 8 cores | 61efa0d | 175 | 178-181 | 4.9 layers a second |
| `low-budget` | 8 cores | 61efa0d | 225 | 229, 223, 223 | 0.78 layers a second |

The other 8-core runs were of 61efa0d too. On 19 machines, that commit took 91, 92 and 104 s for `observatory` (one half-width of
6.26 ms), and 127, 132 and 123 s for `living`. The later change to the clock margin, 2c2e7c3, is not part of the runs on 8 cores or on several machines.

### Against earlier releases

The two commits ran alternately on one 32-core machine for each seed.

| Seed | New commit | `observatory`, 2190ad8 | New | `living`, 2190ad8 | New |
|---|---|---|---|---|---|
| 7101, on a contended host | 61efa0d | 97.0, `degraded` | 101.6 | 203.2 | 116.3 |
| 7102 | c78f45d | 82.1 | 97.7 | 199.5, `degraded` | 112.5 |
| 7103 | 8be1586 | 82.2 | 97.0 | 212.2, with 36 flood drops | 112.4 |

Seed 7101 ran again at de11941, and the performance page has those times: 97.1 s for `observatory` and 130.1 s for `living`.
The instant of `living` came at 98 s both times, and its half-width fell from 5.4 to 3.8 ms. That points to added timing batches rather than the clock margin.

For `living` the leader's CPU time fell from 480-1,328 s to 98-122 s, within the target of 200 s.

**`observatory` became 15 s slower on 32 cores.** Its delay error stays at 1.0 ms, now without the [queue correction](queue-waits.md).
The probable cause is that mild lag leads to ordinary second proofs followed by timing batches for samples. A run of 9b8312b with a lag
of 66 ms deferred the proofs themselves, and took 88.6 s and 296 layers with the same accuracy. Deferring at a lower lag is untested.

f3e1da1 took 559, 572 and 568 s for `goerli` on the same 8-core machines and seeds.

### Other targets

| Target | Result |
|---|---|
| Faults cost at most 1.3 times | Missed. `faults` took 1.64 (d6a0e8e) and 1.77 times (9b8312b) on 32 cores, one seed each. In the second, the proofs ended at 126 s and the [canaries](canaries.md), seeded again after an outage, at 155 s. On the network of `living` the faults cost 1.42 (d6a0e8e) and 1.47 times (8be1586). At de11941 the benchmark's timeout stopped that sweep after 205 s, with 99.6% of its links proved twice; the cause was not determined |
| Error of 2 ms, half-width of 6 ms and `good`, for `living` and `observatory` | Met on 32 cores. On 19 machines one `living` map of three had 6.22 ms, and was still graded `good` |
| Error of 4 ms on 8 cores, under faults, and for `dense` and `large` | Met |
| 450 CPU-seconds for `observatory` on 32 cores | Missed: 803-826, against 716-725 at 2190ad8. The emulator alone uses 400 |
| 360 prober packets for each peer | Missed: 614-640 ([paced requests](paced-requests.md)) |
| The leader of `large` within 3 GiB | Missed: 4.1 GiB |

Not measured: `thousand-machines`, further seeds of `dense` and `large`, and three seeds of the fault scenarios on 32 cores.
The runs on several machines did not check the acknowledgements in the probers' logs.
