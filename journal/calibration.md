# Calibration

Figures are simulated unless marked real.

## Problem

At f3e1da1 the network's rules came from flags. With default flags a bump of 11% published an empty map that verified, and a flood
limit of 6 closed nearly all links.

## Decisions

**Aliases.** The first design had each rejected id write a second key, for which all peers are then asked. It was not built. It
costs a query to every peer for each 64 aliases, and an id that connects in mid-sweep would write on top of its peer's full
budget. With the owner's index modulo 64 stored in the flood frame, an alias finds its owner in at most 32 queries on its own
connection. The keys are rewritten only when a late id needs them, so a network without peer churn pays nothing.

**One frame for two tests.** A bump ladder in its own window costs another second. From a budget of 7 it is part of the flood
frame. A rejected rung looks like a dropped one, so the first 8 frames are plain, and a rare limit of one below the budget is
read one too low.

**Rungs 8 ranks from the threshold**, not one percentage point. A bump of 12.5% would otherwise pass for 13%, and blockers would
replace that peer's decoys.

**The claim is the expiry test's message.** The flood frame served at first, but is stored over a second later, and the first
exclusive release waits for the result. On `observatory` the bound is 60.6 s, known 61.4 s into the sweep.

**One seed.** It takes `demo` from a median of 74.3 to 71.4 s (3 seeds each). More seeds would hold credits that the flood test needs.

**Jitter.** The median over all recent pings was right in the simulator and wrong with real processes: at 100,000 peers on several
machines it read 5 to 88 ms for a true 2 ms, and each change saved an event. The quietest of 40 rounds replaced it.

**Back-off inside the sweep**, not a refusal and a retry, so that a client's one request ends in a map. Stopping both clusters at
every foreign echo would let each retry end the other's sweep, so the established one wins. It answers with a beacon, because the
newcomer could otherwise finish its tests during the pause. Listening before the seed was not built: it would add its whole
duration to every sweep. The price is that a beacon can land on the other cluster's full burst: 19 of 80 pairs of sweeps had
drops, and none a disconnect. The flood test follows the beacon by 1.4 s. With 0.6 s, clusters that started 1 s apart sent 20
messages into one window, and batches began up to 1 s sooner.

**No count of proved links in the circuit breaker.** That count falls by a quarter on `mixed-clients` when hidden relays are
detected. The engine compares closures with churn instead.

## What random rules and faults found

`go test ./internal/lab/calibrationtest -run Random -seeds N`. The four irregular scenarios had already passed without faults.

| Seeds | Failures | Cause and fix |
|---|---|---|
| 150 | 13 budget violations of 1-2 messages | The seed went to aliases, and after a leader change tests overlapped an alias's claim. Both now wait for the claims. |
| | 3 endless or refused sweeps | An expiry of 20 s passed during an outage, and renewals kept the interval for 60 s. The survived age is now saved. |
| 1,200 | 4 peers tested under two ids | A claim expired while its peer waited 34 s for credits. Claims now count only for the survived age. |
| | 1 map of a network without expiry | Tests that a new leader had restarted were not awaited. |
| 3,200 | 12 needless refusals | Peers with another bump finish last, so a leader change left their class out of the longest expiry. All tests up to the first batch are now awaited. |
| | 1 budget violation | An alias took over while a write to the first id was stalled. Tests now wait for such writes. |
| 1,500 | 6 endless sweeps | In the two that were traced, a dial ended after its peer had moved, and that prober had no ranks for it. It now gets them. |
| 1,500 at 3e06ac4 | 4 remain | A false link, drops on links, a second flood frame with drops, and an `unresolved_alias` refusal. |

## Results

At 3e06ac4 with default flags, every map met the map conditions. Real runs used 8-core machines.

| Scenario | Seconds, 20 simulated seeds | Seconds, 3 real runs |
|---|---|---|
| `wrong-settings` | 73-78 | 78-82 |
| `mixed-clients` | 144-151 | 168-172 |
| `noisy-links` | 146-195 | 163-170 |
| `crawled-directory` | 204-287 | 223-243 |

One of six earlier real runs of `crawled-directory` found only 56 of 57 slow links. With four runs on one machine, 3 of 12 earlier
maps missed the delay limits.
