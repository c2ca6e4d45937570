# Removing fences, and searching the restart rule exhaustively

## Problem
[Fences](fences.md) lost acknowledged writes with one faulty disk at a time. A witness was rolled back to a disk with an old
fence record, caught up, and kept the record. Its report alone later let an empty member vote. The schedule has five
faults in a fixed order, and no random schedule had drawn it.

## Options for the rule
| Option | Result |
|---|---|
| Ignore a stored record until the fencing member confirms it | Not built. The search's shortest schedule needs no old disk and no restart of the witness, so this would not have been enough. |
| Keep the record in memory only | Not built, for the same reason. |
| **No fences** | Chosen. With three members, a restart while another is down waits for that one, an empty replacement or `--trust-disk`. Five members never used fences. |

That schedule is `pause 1, pause 0, resume 1, start 2, elect 2, pause 1, resume 0, wipe 2`. Member 2 fences out 1 with 0 as
its witness, and then 0 with 1 as its witness. An ordinary restart makes it forget the first fence, whose record stays with 0.
We had guessed that only a rollback could make a record stale. With real processes and pauses of 36 s, `2190ad8` lost an
acknowledged sweep record in this way.

## A second fault, with five members
Writing the proof again showed a gap that has nothing to do with fences. "Only a minority is faulty" holds at each instant, but
reports are from different instants. Member 1 hears from 2 while that is empty; 2 catches up from the leader; the leader is
wiped and then reports. No report has the write, and three members elect a leader without it. A schedule of 19 steps
reproduces this in `2190ad8`. A member now discards its reports whenever it connects to a new incarnation, so all senders
of a set were running at one time. Catching up now also needs a majority with equal contents, which alone stops that schedule.

## Options for the search
| Option | Result |
|---|---|
| A model of the rule | Rejected: the fault was in the interplay of three files, which a model would have simplified away. |
| Replay each schedule on real loops | Not built. We estimated 5 to 10 ms a schedule, or a few thousand in a test. |
| **Copy the loop and Raft by reflection, and cache each member's transitions** | 233,000 search states in 27 s. The code runs once for each pair of a member's state and an input. |
| Also cache the cluster's transitions | Kept for its smaller states. We expected it to be five times as fast; it took 25 s, on another machine. |

The search needs two functions that differ between versions, so the same files run on `2190ad8`. There it fails at depth 8 after 49 s.

Five members have too many states for a useful depth (29,786 at depth 6, 72 s), while the simplest loss takes nine steps.
Pausing the followers in pairs shortens it to six.

## What the bounds of `make test` find
| Planted fault | Shortest schedule |
|---|---|
| No comparison with the target | 3 steps, with 3 and with 5 members |
| Reports from half of the others suffice | 3 steps, with 3 and with 5 members |
| Recovered members one short of a majority suffice | 3 steps with 3 members; not found with 5 |
| No reset of the leader's progress | 1 step |
| `--trust-disk` on an old disk | 5 steps; this one is a test |
| No abstention, or no adoption of the reported term | **Not found** |

A forgotten vote matters only if it is counted after its candidate has reported, or if requests for votes are delayed one
by one. The search delays neither, so those two parts rest on the argument in the documentation and on unit tests.

## Measurements
`faults.yaml` with 5,000 peers and 30 probers, as real processes on an 8-core machine; `2190ad8` with its own and with the new
store, alternately. Every run kept all promises, and every run missed the 6 ms limit of the delay half-width (6.0 to 7.6 ms).

| Seeds 1 to 3 | `2190ad8` | New store |
|---|---|---|
| Time to the map | 123, 117, 145 s | 117, 119, 132 s |
| Longest stall during a coordinator's fault | 5.5, 4.6, 6.1 s | 4.5, 4.9, 3.0 s |

On three one-core virtual machines, a program wrote 2 KiB values directly to the store through three power losses of all machines,
after one of which a disk was also wiped. None of 20,619 acknowledged writes was lost, and the three stores ended equal.
The three tests with random faults passed 100 seeds each.
