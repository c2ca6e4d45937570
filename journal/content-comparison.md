# Comparing the members' contents

## Problem
Raft never checks an entry that it has applied. After the [lost writes](exhaustive-restart-search.md), three ready members served
different records, or the intact one never caught up. A store of version 1 with one flipped bit in its manifest was upgraded into
a ready member without sweeps.

## Options
| Option | Result |
|---|---|
| Compare the term at the applied index | Misses damage, and two histories that elected the same term. |
| A hash chain over the log | Not built. It misses damage, and upgraded members share no start for it. |
| Scan and hash the store at an agreed entry | Not built. A member would serve, or wait, for a scan of up to 90 GB after each start. |
| **A sum of the pairs' hashes, updated and stored with each entry** | One scan at the upgrade. Members compare any entry that both have applied. |

| Response to a difference | Result |
|---|---|
| Quarantine and rebuild | The member may hold the only copy of acknowledged writes, and nobody would look. |
| Exit | Of three members, the other two could then not restart, for lack of its report. |
| **Keep running, and serve nothing** | The API states the reason, and the operator can choose either copy. |

The damaged store of version 1 is also found without other members: its log starts at index 6, although it is far too short
to have been compacted.

## Cost
Three members in one process on a busy 8-core machine, three alternating runs of each version:

| Benchmark | `2190ad8` | With checkpoints |
|---|---|---|
| `SaveState` | 3.5, 4.8, 4.0 ms | 3.9, 5.1, 3.6 ms |
| `SaveBatch/concurrent` | 25, 30, 25 ms | 28, 26, 27 ms |
| `Snapshot/publish`, 70 MB | 263, 260, 235 ms | 274, 291, 248 ms |

Deleting a refused sweep now reads its records once, in the Raft loop. That took 68 ms for 54 MiB and 544 ms for 400 MiB, too close
to the election timeout, so the observations are now deleted one batch at a time.

## What failed
A checkpoint first had the entry's term, and an entry from before the upgrade was compared by its term alone. The diverged stores that
`2190ad8` really wrote had the same term on both sides, so Raft appended one history's last sweep to the other before the
first digests met. A checkpoint now has a hash of the entry, which an upgraded member can compute from its log.
