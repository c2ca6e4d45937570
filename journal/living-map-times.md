# Map times of living networks, against their targets

[Performance](../docs/performance.md) has the method and every run. No scenario meets its time on all three seeds; `living` on 32 cores and `low-budget` meet it on two.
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

## Against earlier releases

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

## Other targets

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
