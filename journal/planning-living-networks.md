# Phases and plans for living networks

Figures are simulated, or come from a **model**: the real engine on generated networks, with outcomes from shortest paths, a batch every 1.2 s and no churn.
It agreed with the simulator on `goerli` (128 and 187 s against 129 and 187 s, for the instant and the end). The budget's reserves, the canaries and the
timing batches changed during this work, so compare figures only within a row. Runs of one setting vary by about 3%.

| Name | Network |
|---|---|
| small living | 4,000 peers, 15% hidden, as many departures a second as `living` |
| small majority | 5,000 peers, 60% hidden, as many as `hidden-majority` |
| small mainnet | 3,000 peers and 48,000 links, otherwise likewise |

## Problem

With late renewal alone, `living` took 116 s, `hidden-majority` 152 s and `mainnet` 373 s. `hidden-majority` spent 40 s on refuting 120,000 false
candidates, one sink role each. `supernodes` spent 38 s on its last 257 pairs and 265 proofs. The engine had 29 fields and 62 methods, and one function chose among all phases.

## Structure

A phase now has two methods, its exit rule and its demand. A sequencer runs the phases, a surveyor finds the remaining work, and tasks use idle time.
`Engine` has 14 fields and 33 methods, most of which build the snapshot.

The `single-pair` baseline had used 6,979 layers for 1,770 pairs and 200 links, because it served the churn samples before its own pairs. Samples are now optional
requests, which only the default planner serves.

## Hidden relays

| Change | Network | Before | After |
|---|---|---|---|
| The same origins in all discovery batches | small majority | 209, 170 s | 124, 129 s |
| | small living | 124, 111 s | 110, 114 s |
| | `living`, candidates at 64 s | 177,000 | 151,000 |
| Improbable candidates as undecided pairs, with voided proofs deferred (not measured apart) | `hidden-majority`, one seed each | 152 s | 122 s |

Without the deferral, `hidden-majority` repeated 6,500 voided proofs in each batch for 25 s, while a third of its pairs were undecided.

| Tried | Result |
|---|---|
| A threshold of 0.25 or 0.8 for a probe of its own, not 0.5 | Within noise. A search in the model stayed at 0.54. |
| An eighth of the weight for those probes | 8 s faster on small majority, the same on small living. The model preferred the full weight. |
| Weights from 0.05 to 8 for voided proofs | 227 to 231 s on small mainnet |
| Deferred stars for all exclusive first proofs | 112 s on `living` either way, in 14% fewer layers |

**We expected the first exclusive pass of `living` to take 13 s.** It takes about 28 s. A third of its probes miss. The sink of such a probe is then
hit by a slower neighbor, and shows no absence, so the false candidates need a discovery of their own.

## The tail among hubs

Each link among the last pairs needs a hit, so the planner now prices those pairs by their odds of being links, and by the work that is left at their ends.

| Seconds to the instant | Counting pairs | Pricing them |
|---|---|---|
| `supernodes`, model, two seeds | 197 | 180 |
| `supernodes`, simulated | 227, 219, 215 | 205, 204, 199 |
| `goerli`, simulated | 127, 130, 132, 129 | 125, 127, 126, 125 |

An evolution strategy ran about 1,600 model sweeps over up to 26 constants. Nearly all directions were flat.

| Tried | Result |
|---|---|
| Adjacent sinks where a hit is unlikely | Slower. The search raised their penalty tenfold. |
| A price for the work that a link's ends close | No gain for pairs. For proofs the model called the existing term a loss, but deleting it cost 2 to 3% on `supernodes` and in the discovery of `hubs`. Its square root is kept. |
| Strict proofs beside the last rechecks | Slower: the rechecks must start their horizon |
| Strict proofs in place of stars between hubs | Flat |
| A least gain for each sink role | Flat up to 4% of the peer's best, and 10 s slower on `clustered` at 12% |
| 8 layers in a batch | `goerli` 256 to 266 s, against 183 to 188 s |
| 6 layers after the instant, not 7 | `goerli` 53 s, against 59 s. Kept. With 5 layers, 64 s. |

**We expected far more from the tail.** In the core of `supernodes` a layer finds about 8 links, and in its last clique 2. A discovery sink must exclude every
known neighbor, because it has to show absences too, and no price changes that. A pass over the known links alone takes about 480 layers, or 85 s, so even a sweep that
knew the map would need about 180 s. We found no plan that reaches the target of 220 s.

## Ending a phase

The old rule ended a phase only after 90 s without any new minimum of the remaining work, which a slow trickle always gave. The rule is now a net gain of
0.09% of the links in 75 s of batches. Progress was a fixed curve of the remaining work, and is now the elapsed time over the estimated total. In a real run of `goerli`
it showed 13, 31, 45 and 82% at 7, 34, 56 and 83% of the duration.

That rule had two faults at first. Departures reduce the remaining work, and kept a stuck phase alive for over an hour. Timing batches counted as time without gain, and
ended the second proofs of an overloaded run with 7 of 1,499 links left.

A timing star in flight used to hold back the strict proof of its link. Leaving it out took `observatory` from 101 to 96 s, with packet queues. Offering the nearly empty batches
around the instant to the timing task gained nothing on six sweeps and lost 6 s on a seventh, so it was removed.

## Results

One run for each figure. All met the map conditions. Simulations include the model of packet queues, and so timing batches. The whole lab of a real run shares one 8-core machine,
which 15,000 peers overload. Real runs are from the last steps of this work, not all from its end.

| Scenario | Target | Simulated | Real processes |
|---|---|---|---|
| `living` | 120 s | 131 s; earlier 112 s without queues | 276 s, overloaded |
| `observatory` | 86 s | 95 s | 173 s, overloaded |
| `hidden-majority` | 130 s | 145 s | 185 s, overloaded |
| `hubs` | 245 s | 275 s; 215 s without queues | 509 s, overloaded |
| `mainnet` | 330 s | 490 s | |
| `clustered` | 140 s | 153, 159 s without queues | 149, 156 s |
| `supernodes` | 220 s | 283 s without queues | 324, 331 s |
| `long-tail` | 225 s | 247 s | 280, 237 s |
| `goerli` | 175 s | 177 s without queues | 187, 180, 179 s |
| `low-budget` | 225 s | 231 s | 237 s |

Networks with hubs lost more to other changes than the planner gained. With the old tail, the instant of `goerli` moved from 109 to 128 s while the reserve for late hits, the truncation test and the
canaries were added. Timing batches added about 15 s to `hubs`, and 40 to 50 s to `mainnet`.
