# Dialing a directory that is mostly dead

## Problem

`stale-crawl` lists 6,000 peers among 50,000 entries. On one 8-core machine its sweep was refused, because no peer "stored a
message". Both probers of each entry dialed it at up to 1,920 dials a second each, and again after 0.25, 0.5, 1, 2 and 4 s and then
every 8 s. The simulator, where a dial is free, published a map.

## Roofline

In a profile of the first 5 s, dials took about 0.25 ms of CPU time each, counting both ends. The old steady state of about 9,000 dials a second
thus needed over 2 cores, and its first seconds several times that. No design can avoid one dial for each entry: about 12 CPU-seconds.

## Design

[Probers](../docs/probers.md#dials) has the rules. The reasons:

| Choice | Reason |
|---|---|
| Only the owner dials at first, and the leader tells the witness which entries are live | It halves the dials before the first batch. |
| The witness still dials every entry once, slowly | An entry that only its owner cannot reach would otherwise be lost. |
| A limit on young unfinished dials, not on the rate | The rate then follows the machine's load. A limit on all unfinished dials would let mute entries hold every slot for 10 s. |
| Retries have a rate for the whole prober | With a back-off alone, their cost grows with the directory. |
| A success earns four dials | After an outage the rate grows exponentially. With under a quarter of the entries live, it does not. |
| Only live entries get ranks and timers | A batch's commands and a prober's ticks no longer grow with the dead entries. |

These went in together, so there is no figure for each.

## Results

One 8-core machine, real processes, one seed a figure. Every map met the conditions on links and on the budget.

| State | Seconds | Median delay error, ms |
|---|---|---|
| Before | Refused | |
| Paced dials, with links timed in the wave | 102 | 33 |
| And deferred markers, the truncation test and canaries | 135, 136 | 1.3-1.4 |
| And an earlier end of the last phase | 111, 121, 107 | 1.1-1.3 |
| And later changes to planning and to the emulator, on another such machine | 92.6, 91.8, 94.5 | 1.1-1.3 |

The target of 90 s is missed. The figures below are from the runs before the last row. The first seed spreads after 5 s, against 1.6 s on a clean network on several machines. The whole lab
shares the cores, so a wave takes 0.2 to 0.4 s instead of 0.15, and that lag makes the sweep add timing batches.

The guess that dials were the whole cost was wrong. The planner scanned rows of 50,000 entries, and took 0.2 to 0.7 s for a batch.
The leader used about 100 CPU-seconds, as for 15,000 live peers. Each saved batch also lists the dead entries as unconfirmed.
