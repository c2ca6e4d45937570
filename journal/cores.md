# One leader core and one prober core

## Problem

The simulator and the budget tests each had their own copy of the leader's loop, and the simulator had one of the prober. The
copies accepted a departure at once, had no leases and knew two of the refusals, so a simulated result was not about the shipped code.

## Options

| Design | Outcome |
|---|---|
| `Step(event, now)` returning a list of outputs, for both cores | Not built. The prober must read the clock before each write to keep its lease, and would allocate an event for each of 30,000 echoes of a release. |
| Methods for events, and an injected runtime for the clock and the outputs | Chosen. |
| Jobs as data that each runtime interprets | Not built: every runtime would repeat the same switch. |
| Jobs as closures over a `Store` interface, with a continuation in the event loop | Chosen. The coordinator runs one in a goroutine. The simulator runs a computation beside its virtual duration and joins it then, so runs stay deterministic. |

The first step kept the executor, and added 725 lines of non-test Go: the simulator gained faults and two-cluster runs, and the
core a memory store and a settings table. The executor was split in the next step, together with the [new pacing](pacing.md),
because most of its parts changed with it.

The first step was not free of behavior changes. The instant no longer waited for a drain, and a request during the settling of the
previous sweep waits in the core instead of on a mutex. With it, one of the 48 budget schedules failed: peer 0, probably the control peer, was
unconfirmed in the last batch. Calibration replaced the control peer in the next step.

## Guards

Each guard was deleted or disabled alone, and the unit tests of its package (for the channel pool, the executor's) were run. All 29 deletions failed a test.

| Package | Guards |
|---|---|
| `prober` | Lease deadline, scheduled start, allowance, query limit, single use of a grant, failure only on the peer's close, term fencing, causal cutoff, release held, decoys last, marker rank, horizon answer, complete staging |
| `leader/budget` | Other probers' credits, an older allowance, unspread release, age of a hit |
| `leader/execute` | Call of the guard, wait for expiry, previous release on the channel, copying peers, unconfirmed peers, age at the horizon, incarnation and validity of an observation, gap of an abandoned batch, restored grants, wait for an earlier sweep |
| `leader/channel` | Rest before a vanished member is excluded |

Outages of 30, 70 and 680 s, a paused mapper and missed exclusive releases, which only audit scripts had covered, are now simulator tests.
The test of the stale 409 is a script on the core, without timing.
