# The order of a pair's fill

**Problem.** A [channel pair](channel-pairs.md) excludes a single relay only if no relay can hold all of C without the blockers of F, or keep C while it evicts F.
The first layout for one window a pair was argued, and not tested. A model-run tester attacked it before the leader was written.

**Method (simulated).** The pools and flood meters of `internal/lab/peer` in virtual time, without penalties. Three reachable peers, three pairs, and one to three hidden peers with random links of up to 3 s.
Each hidden peer draws its expiry, ignore duration and bump. *Churn* adds restarts, joins and outages of single links, most of them within 2 s of a fill frame, the seed or a probe.
*Pool* adds sizes from 64 messages to just above all gossip before the seed. *Limit* adds every lower flood limit, as if the flood tests had missed it.
Half of the runs probe C as soon as the seed has spread, and half after F. A count is the number of runs in which one hidden peer relayed both markers of a pair that passed twice.
The second number remains if a short or split echo at a reachable peer discards the frame's pairs. A true link passed in every layout.

| Layout at a budget of 10 | Layers | Runs | Churn | Churn, pool | Churn, limit | All |
|---|---|---|---|---|---|---|
| `[C1, F2..F7, head]`, the first proposal | 6 | 100,000 | 8 / 8 | 19 / 18 | 47 / 28 | 40 / 16 |
| `[F2..F7, C1, head]` | 6 | 30,000 | 0 | 417 / 414 | 0 | 226 / 180 |
| The same, and 10 messages while the seed spreads | 6 | 30,000 | 0 | 98 / 96 | 2 / 2 | 51 / 43 |
| `[F2..F6, C1, F7, head]` | 6 | 30,000 | 0 | 3 / 3 | 3 / 1 | 4 / 0 |
| The same | 5 | 60,000 | 0 in 30,000 | 9 / 9 | 0 | 11 / 4 |
| The same, with the head `[F0, C0, F1]` | 5 | 60,000 | | 10 / 8 | 97 / 79 | 69 / 45 |
| **The same, with the usual head, and 10 messages after the seed has spread** | 5 | 60,000 | 0 in 20,000 | 0 | 3 / 2 | 1 / 0 |
| One frame, `[C0, F0..F6, C1, F7]` | 5 | 30,000 | 0 | 0 | 3 / 2 | 18 / 13 |
| `[C, F, F]` four times | 6 | 60,000 | | 1 / 1 | 175 / 124 | 118 / 93 |

The head is `[F0, F1, C0]` of the next pair. In 20,000 runs each, the chosen layout also had none with small pools or lower limits alone, and none with pools of 10 to 63 messages.
At budgets of 8, 6 and 3 (separate frames below 8) it had 2, 2 and 1 with churn and limits, and none with the other two adversaries.
Budgets of 3 and 4 leave room for only one blocker. At 3, over those three adversaries, `[C1, F2]` had 4 and `[F2, C1]` none, so the latter is used.

**Why the first proposal failed.** It assumed that a peer with `C0` accepts a whole body. But a neighbor that has missed the previous frame relays the head alone, as a frame of 3.
And a neighbor that gets a frame late over a slow link sends two frames within a second, so even a relay with the usual limit truncates one. With `C1` first, any truncation leaves C without the last blockers.

**The choice.** `C1` follows every blocker that a layer uses, so a truncated body has no C. One more blocker follows it, so F is the more recently active. That costs a layer.
A head that arrives after its body still makes C the more recent. A pool that evicts F just before the seed then keeps C, unless 8 more messages arrive before C's batch, so 10 are gossiped.

**Wrong guesses.** Messages that are gossiped *while* the seed spreads do harm: they evict F between two copies of the seed. A head with `C0` in the middle lets a peer with a limit of 9 relay C without any blocker.
The frames of 3, which an earlier search had found safe in 84,000 runs, fail at limits of 1 and 2, which that search had not drawn, and once through two bunched frames.

**What remains.** Each remaining case that was inspected has three hidden peers, a lower flood limit that all tests have missed, a link of over 2 s and outages during one fill. The relay then gets a body in pieces and loses a middle one.
Two relays on one pair of peers, which no order excludes, passed in 1 to 7% of these runs.

## The real leader (simulated)

`internal/lab/relaytest` runs a smaller form of this search against the real leader and verifier. Its seeds 100 to 129 gave 180 maps with no link through a single relay.
They had 6 other false links, against 31 expected, with no limit on the risk.

Default sweeps of 24a5a00, on seeds from 700000. The small networks have 16 to 60 peers, of which 10 to 40% are hidden and mostly do not expire channels, with random churn and outages.

| Networks | Sweeps | Refused | `degraded` | False links | Sum of `expected_false_links` | Instant recall |
|---|---|---|---|---|---|---|
| Small | 839 | 28 | 306 | 7 | 11.2 | 93.4% |
| `two-link-relays` | 39 | 0 | 39 | 0 | 0.37 | 86.8% |
| `hidden-no-expiry` | 40 | 0 | 0 | 0 | under 0.01 | 99.9% |

No map had a false absence, a flood drop or a link that the verifier rejected. Six false links had two relays, and one had a relay and a link that opened after the instant.
The estimate is too low where it is small: the 223 small maps that expected under 0.002 each, and 0.18 together, had 3 of the 7.

Before 319e5e8, 9 maps of `two-link-relays` had 24 false links against 0.31 expected. Those inspected had closed just before the instant and reopened after it, as in a peer's outage.
