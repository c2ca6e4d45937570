# Machines in the simulator

Without queues the simulator predicted 261 s for `dense`, which took 604 s, and 192 s for `hubs`, which took 301 s (2190ad8).
Its waves never lagged, so it would not exercise timing batches either. The target is a map time within 20%.

## The model

Half of `--machines` run peers, and half run probers. Each is a FIFO queue that serves `--packet-rate` packets a second
(`internal/lab/simulator/virtual/machine.go`). Frames that a connection sends at one moment share a packet, which waits in the longer
of its two machines' queues. Sixteen frames between peers cost one packet. The leader's jobs take a time that is linear in peers and
candidate links (`jobs.go`).

## The fit

Simulated seconds are for seed 7101 at 61efa0d. The real time is the median of [three seeds](living-map-times.md).

| `--machines 18` | Real, 19 machines | Rate 20,000 | 40,000 | 80,000 | Unlimited |
|---|---|---|---|---|---|
| `observatory` | 92 | 134 | 94 | 95 | 88 |
| `living` | 127 | 175 | 122 | 136 | 117 |
| `hidden-majority` | 150 | 172 | 168 | 137 | 142 |
| `hubs` | 270 | 400 | 284 | 235 | 205 |
| `mainnet` | 429 | 518 | 465 | 406 | 376 |
| Largest error | | +48% | +12% | -13% | -24% |

| | Real, one 8-core machine | Default: 14 machines at 40,000 | 2 at 160,000 | 2 at 320,000 |
|---|---|---|---|---|
| `observatory` | 105 | 93 | 137 | 93 |
| `living` | 147 | 123 | 141 | 127 |
| `stale-crawl` | 91 | 89 | 94 | 89 |
| `clustered` | 158 | 156 | 164 | 158 |
| `goerli` | 179 | 176 | 173 | 175 |
| `low-budget` | 223 | 217 | 224 | 223 |
| `long-tail` | 273 | 264 | 276 | 246 |
| `supernodes` | 325 | 321 | 362 | 299 |
| Largest error | | -16% | +31% | -14% |

The default rate stays at 40,000, which was chosen before these runs. A rate of 80,000 fits the times as well, but not the layers:
553 for `living`, against 424 at 40,000 and 423-465 in real runs. At c78f45d the largest error at 40,000 was +16%.

The job times stayed too, until they were [fitted again](leader-cpu.md#the-simulators-costs). At 15,000 peers planning took 0.10-0.25 s (model 0.27 s), and building a snapshot 0.6-1.6 s (model 2.8 s).
The latter adds about 2% to a map time. Inference was not timed separately.

## Limits

- Single runs can differ more: one `clustered` sweep took 271 s, and `living` took 162 s on the slowest 8-core machine.
- `dense` and `large` are not validated. Three such simulations shared an 8-core machine with 32 GiB: `dense` was unfinished after
  18 minutes, and `large` was killed, probably for lack of memory.
- `gossiplab simulate mainnet` took 323 s on an idle 8-core machine, against a target of 240 s.
