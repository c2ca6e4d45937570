# Map times against the targets

## Old against new

f3e1da1 and da8dfb5 ran alternately on a 32-core machine, on seeds 7301-7303. The scorer of da8dfb5 scored both.

| Scenario | f3e1da1, s | da8dfb5, s | Delay error before, ms | After, ms |
|---|---|---|---|---|
| `observatory` | 94.1, 92.7, 92.3 | 97.0, 84.7, 81.9 | 32-44 | 1.2-1.4 |
| `goerli` | 554.5, 562.9, 565.3 | 163.7, 162.2, 163.5 | 1.4-2.2 | 1.1-1.3 |
| `faults` | 146.7, 123.6, 143.6 | 116.4, 96.7, 125.6 | 30-58 | 1.3-1.4 |

The 3.4 times on `goerli` are 2.4 from fewer layers ([planning](timed-planning.md), [stars](rechecked-stars.md)) and 1.45 from
more layers a second ([pacing](pacing.md)). Three earlier seeds of `observatory`, with nothing beside them, took 86-87 s.
The audit's last fixes came after da8dfb5. They are in the runs on 123, 364 and 1,000 machines, and in the simulations of `hubs`.

## Misses

| Target | Measured | Cause |
|---|---|---|
| `long-tail`, 225 s | 282-383 s | 1,240-1,431 layers at 3.7-4.4 a second. Slow links keep batches at 6 layers, and a member that vanishes voids proofs until a channel without it is exclusive. |
| `large`, 120 s | 172.8 s | A release spread in 0.73 s, and publication took 22 s. The map was not scored. Two earlier runs on about 45 machines were stopped at periods of 3.3-5 s, with the leader's loop about 20% busy. |
| `hubs`, 245 s | 344 s; 198-203 s simulated | A period of 2.0 s against 1.24 s. The tunnels of the one-core machines took 2 to 7 times the CPU of the emulator, and the run lacked the measured clock margin. |
| `dense`, 380 s | Stopped at 406 s; 261 s simulated | The same machines and commit; a release spread in 0.7-0.9 s. |
| `faults`, 1.3 times | 1.20, 1.14, 1.53 | Unknown. The slow seed had no stall above 3.2 s, but used 331 layers against 273-288. |
| 2 ms on several machines | 4.5 ms | The emulator's median lag was 4 ms. With 108 hosts of 139 peers, below the 200 that the queue correction needs, the error was 9.5 ms. Machines with more cores were not tried. |
| 450 CPU-seconds | 739-880 | The probers fell from about 540 to 220, but the emulator rose from 320 to 393 and the coordinators from 84 to 137. |
