# budget-9: the bounds rest on assumptions that bought speed (partly fixed)

**Found by** earlier audits, by reasoning.

| Assumption | Symptom | Outcome |
|---|---|---|
| A round trip does not fall | A prober reused a credit 880 ms after the answer. Six simulated sweeps in which round trips fell by 300 ms had no drop. | Removed: `TestCreditIsNotReusedSoonerOnAMeasuredPath` (prober) |
| A timing batch meets no unknown slow link | The guard reserved nothing for its open roles. The [earlier drops](wave-and-slack.md) were not reproduced again. | Removed: `TestTimingBatchKeepsTheReserveForUnseenSlowLinks` (leader/budget) |
| Jitter is steady | A rise from 2 to 200 ms caused 8 drops in one of six simulated sweeps. | [Fixed](#the-estimate-of-jitter-rose-too-slowly) for that case: `TestRisingJitterCausesNoDrop` (lab/audittest). No finite spacing covers every rise. |
| No keeper is undetected | Not reproduced: no drop in about the first two minutes of 44 simulated sweeps, on four networks with keepers | Open, without a test |
| The clock test finds each asymmetry | Not reproduced on purpose: see below | Open, without a test |
| The slowest known link bounds the wait after canaries | Not tried separately | Kept. With the longer wait, `TestClusteredNetworkWithChurnHasNoFalseLink` has a false link. |
| Only sparse, slow networks need the path reserve | See [budget-4](bug-budget-4.md) | Kept. The reserve is slow, and does not bound three batches. |

Both tests of removed assumptions fail without their change.

No mapper can prevent the drops after a rise of jitter. It chooses the spacing of two bursts from past delays, and cannot recall the first. If that one is then delayed by the spacing
and the second is not, they arrive together. With unbounded delays, that holds for any schedule of more than `budget` messages on a link.

## The estimate of jitter rose too slowly

A trace of 16 simulated sweeps showed drops in two, 20 s and 26 s after the rise. The estimate used the quietest of 40 rounds, and so kept the old spacing for that long.
It now discards the earlier rounds after three that exceed both 50 ms and eight times the estimate. A trial build without the 50 ms condition had no drop in those 16 sweeps.
`TestSpacingFollowsARiseOfJitter` (lab/audittest) fails without the change. The cost is a longer spacing while overload delays all pings by that much. The batches of those three rounds remain exposed, but no test shows that: none of the 60 seeds of the former expected-to-fail test has a drop.

## Cost of each change by itself

Simulated seconds to a map, on one seed, without reused channels. `observatory` and `living` had 1,000 peers and 8,000 links. Recall of stable links was 100% unless stated.

| Change | `demo` | `observatory` | `living` | `mix-2190086` |
|---|---|---|---|---|
| None | 77.7 | 76.0 | 99.9 | 184.8 (72%) |
| No credit for the round trip (made) | 77.6 | 77.4 | 106.7 | 149.2 (81%) |
| A reserve in timing batches (made) | 77.2 | 76.0 | 105.1 | 169.9 (93%) |
| The longer wait after canaries | 77.7 | 76.0 | 99.9 | 146.2 (80%) |
| A path reserve of 10 s on every network | 79.2 | 121.8 | 123.5 | 251.8 (71%) |

## The clock test understates an asymmetry

Of 80 "asymmetric to peers" schedules, number 180 had 30 drops, in 2 of 6 repetitions. In its trace, one prober injected a release 93 ms early, the previous echoes were dated 41 ms early,
and the measured margin was 111 ms. A margin above 50 ms now counts as untested, so the spacing follows from causality alone. That lengthens each period on such paths.
`TestBudgetHoldsIfTheClockTestUnderstatesAnAsymmetry` runs that schedule. A test that misses an asymmetry entirely remains possible.

## Unexplained

In a discarded build that had the first three changes, and in which the first test frame always waited for the beacon, two "asymmetric to peers" schedules of `TestBudgetHoldsOnRandomFaultSchedules` failed.
Schedule 15 had 30 drops once, and none in 24 repetitions. Schedule 18 repeatably left three peers out of all later batches. Neither was traced. That wait only shifts the timing, so both causes probably remain.
With [deterministic schedules](bug-test-4.md), both pass with that wait, with and without the limit on the clock margin.
The excess at cc6b0f4 was not examined.
