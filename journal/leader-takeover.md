# A leader change late in a sweep

## Problem

A new leader replayed every event of the sweep. That took 17 to 29 s late in a real sweep of 15,000 peers, and the batches for hidden peers add 250 results.
The target is that batches resume within 5 s.

## Options

The figures are for one recorded simulation of `living` (seed 65002: 12,750 reachable peers, 181 results, no batch for hidden peers), whose engine calls were replayed on two loaded cores.

| Option | Cost | Decision |
|---|---|---|
| A faster replay | `Apply` takes 22 CPU-seconds, of which 8 are serial, and decoding comes on top. [An earlier round](replay-and-publication.md) took the easy gains. | It cannot reach 1 s. |
| Checkpoints | The live engine has 340 to 550 MiB of linked structures, in a dozen packages. Each checkpoint would go through Raft, whose traffic is 556 MB for the whole sweep. It would be a further versioned format, and a map could then rest on something other than the events. | Not built |
| Followers apply the events | 22 CPU-seconds and 340 to 400 MiB on each follower. Surveys and plans, which are 75% of the engine's time, are not repeated. | Chosen |

A follower only calls `Apply`, so its engine gets the same calls as in a cold replay, and the leader's load is the same code with fewer events left.
Calling `GetReady` too would have hidden the first survey, but would triple a follower's CPU time, and make its state depend on when it polled.

Each kind of outdated state has one rule:

| Change | Rule |
|---|---|
| A new sweep, the same ID after a restore, an alarm, a lower budget | The replay starts again if the sweep's record differs in anything but its counters. |
| The sweep has ended, or this member would refuse to resume it | The engine is freed. |
| A state transfer | Nothing: committed events do not change. |
| The member replaces its damaged store | The replay starts again. |

## Results

All runs used real processes on 12 cores, and `living` at full size. Seed 65101 killed the leader four times, and restarted it after 5 s. It ran under `perf`, and before standing grants existed.
It took 902 s and met every map condition, with a median delay error of 1.02 ms; runs without faults or warm followers had 1.0 to 1.1 ms. The times are seconds from the kill.

| Kill at, stage | Events | Elected | Loaded | Executor runs | First plan | First release | First release with layers |
|---|---|---|---|---|---|---|---|
| 300 s, `screen` | 190 | 1.4 | 1.6 | 2.2 | 4.5 | 5.1 | 5.1 |
| 725 s, `refresh` | 507 | 0.6 | 0.7 | 1.4 | 2.5 | 5.6 | 5.6 |
| 780 s, `control` | 565 | 1.2 | 1.3 | 1.9 | 6.4 | 3.2 | 7.9 |
| 835 s, `prove` | 633 | 0.8 | 0.8 | 1.5 | 2.1 | 6.9 | 6.9 |

The loads took 15 to 177 ms. Probers need not reconnect, but the leader gives them 0.6 s to register.
In a run of `outages` (seed 60101), a load at 873 s took 817 ms, because it then included the first survey. The survey now runs beside the executor.
In the same run all coordinators were restarted, and the cold replay of 152 events took 2.57 s.

The two followers used about 135 CPU-seconds for following, by a profile. That includes four cold replays by restarted members, and is 3% of the lab's 4,060.

## The 5 s are missed

Replay no longer counts. What remains is the budget: the first batch after a takeover needs two or more flood windows to be staged, instead of one.

- An abandoned batch ends its channel, so the new leader often releases a seed first. That takes one period.
- Renewals that fell due meanwhile, and the staging test that each leader repeats at every peer, take credits at the same time as the first batch.
- In a run of 1,500 peers on two overloaded cores, about 1% of the peers were then staged by their witnesses, which took another 3 s.

Two remedies were tried in a simulation of 1,000 peers of `living` (seed 65014, nine kills). The table has the mean time from the election to the first release with layers.

| Variant | Seconds |
|---|---|
| Unchanged | 3.8 |
| The new leader knows each peer's owner. It now guesses between the two connected probers. | 3.7 |
| It does not repeat the staging test | 3.2 |
| Both | 3.0 |

Neither was kept: the first gains nothing, and the second needs a saved record of the peers that have passed the test.
Not tried: an election as soon as the leader's connection is refused, which would save about 1 s after a crash, and nothing after a power loss.

## The cost of `faults`

All figures are simulated. The simulator applies only the kills, pauses and partitions of `faults`. Its progress stays at 0 during the wait, so
the faults from 0.4 to 0.8 all start at the refresh, and the pause of the leader falls into the election. The last column therefore spreads
the same five faults over the fills, the discovery, the screening, the refresh and the proofs (100, 190, 280, 715 and 810 s).

| Peers | Seed | Without faults, s | `faults`, s | Spread, s |
|---|---|---|---|---|
| 15,000 | 65021 | 866.0 | 873.0 | |
| 1,000 | 65022 | 846.5 | 850.6 | 854.7 |
| 1,000 | 65023 | 851.5 | 848.7 | 854.8 |
| 1,000 | 65024 | 850.3 | 850.0 | 851.2 |

The highest ratio is 1.01, against a limit of 1.15, because the wait absorbs most delays. Every map was `good`. Fifteen kills of the leader in one sweep (1,000 peers, seed 65014) gave 879 s.
