# What a map keeps, and a year of maps on one disk

## Problem
A default map of `living` kept every observation forever: 436 MB under proof rules 6, and 325 MB with channel pairs and hidden peers
(seed 51102: observations 271, plans 45, snapshot 7.6, checkpoints 1.7). The goal was 60 MB, with no weaker verification.
An interrupted catch-up started again, each backup was whole, and at 262,800 sweeps the lists timed out.

All times are from a shared 32-core AMD EPYC machine with a high load, on two cores unless stated.

## The evidence
Sizes of the events of two simulated maps of `living`, each event compressed alone. The snapshots add 5.6 and 7.2 MB.

| Option | 179 batches (seed 46001) | 410 batches, 233 of them for hidden peers (46004) |
|---|---|---|
| Whole events, CBOR and zstd | 122 MB | 255 MB |
| Only the observations of cited batches, whole, and all plans | 77 MB; and absences would not verify | Not measured |
| The reduction alone, in CBOR and zstd | 51.7 MB | 76.1 MB |
| **The reduction, in tables of byte planes** | **19.1 MB** | **29.8 MB** |

So the reduction gains 2.4 to 3.3 times, and the tables 2.6 to 2.7 times. On real processes the evidence took 19.3 MB (seed 65101) and 32.4 MB (51102).
Of the 29.8 MB, the times of hits take 8.2, levels 7.6, sources of hits 3.8, roles 3.3, the observing prober 2.5, the peers of hits 1.5 and horizons 1.1.
Who echoed and held what takes 0.1 MB, because the roles and hits predict it.

- **The verifier reduces first.** `Apply` calls the function that the store calls, under every version of the rules. A rule cannot read what is not kept, and the
  existing tests of rejections all run on reduced results. The function names what it removes, so a new field is kept. Cut layers and hidden peers needed no change to it.
- **At saving, not at publication.** We expected to need the snapshot: keep only cited times, and only cited batches of hidden peers. That could save about 10 MB and part of
  another 11 MB (estimated), but reads all observations again before publication, and removes the batches that could contradict a map. It was not needed, and is the next factor of two.
  Reducing and packing takes 14 ms for a batch, of which 2 ms reduce. It replaces reading and hashing the batch's stored observations, which we did not time.
- **The digest covers the packed bytes,** and archives copy them. A digest of the whole observations could not be computed after their deletion. So earlier maps cannot be reduced, and stay whole.
- **Lossless packing** was not built. Each peer has two echo times and round trips in each batch, which we estimate at 100 KB of noise a batch: 39 MB before any hit.

### Why the deletion is safe
1. The evidence record is in the transaction of its event, so a published sweep has one for each event.
2. The retention period has ended by the leaders' monotonic time and by the wall clock.
3. The leader runs the whole verification, with the manifest's digest, on only the records that stay (about 6 s). A defect of the encoding therefore deletes nothing.
4. The deleted prefixes are disjoint from those. `TestPruneContinuesAfterAPowerLossAtEachDeletion` compares the archive after each step.
5. An ID in the evidence stays in use, so a late observation cannot shadow a cited one.

With the records of seed 51102 and `--retention 40s`, a real coordinator served the same 39.6 MB archive before and after, and all 6,850 cited IDs resolved.

Pebble returns the space late. After 88 synthetic sweeps had deleted 6.8 GB, the directory exceeded its live data by 190 to 500 MB, with the higher values near the end. A year of this was not run.

## Writes to the disk
We replayed the Raft log of a real sweep (373 MB) on one member, and counted the bytes by kind of file. The write-ahead log took 750 MB and flushes 566 MB in every case:
each value is written as a log entry and as data. Compactions were the largest part, because each flushed table spanned all prefixes and so overlapped every earlier one.

| Option | Compactions | To the device |
|---|---|---|
| Before | 1,870 MB | 3.8 GB |
| 16 sublevels before a compaction, instead of 4 | 1,039 MB | 3.0 GB |
| Value separation | 919 MB | 2.9 GB |
| **Tables end at each prefix** | **596 MB** | **2.6 GB** |
| That, and 8 sublevels | 464 MB | 2.4 GB |

We expected value separation to remove nearly all of it, but Pebble rewrote the blob files, and it needs a new file format. The chosen option changes no format. A second sweep on the same store
compacted 711 MB, and the number of small tables did not grow (80, then 71). On the log of seed 51102 (557 MB), compactions fell from 3,582 to 1,049 MB, and the device's writes from 6.6 to 4.1 GB.

What is left is not cheap. Applying without the write-ahead log needs a second database, and breaks the commit chain. A third to a half of the traffic is the leader's working state,
mostly grants, plans and the pool of channels. The device gets 1 GB more than the files, probably from partial pages in 88,000 syncs.

## Resumed transfers and incremental backups
Both use one rule: the receiver lists key ranges of 16 MiB with their SHA-256, and the sender omits those that match its own data. An index of modifications would spare the sender's reading,
but needs tombstones, must survive restores, and gives a wrong copy if it is wrong. Checksums need no state, work from any leader, and make a backup of any release a base.

| Store | Whole | With segments |
|---|---|---|
| Backup of 20.2 GB after four new maps (104 MB) | 20.7 GB in 117 s | 170 MB in 46 s |
| Transfer of 10.1 GB, killed at 7.6 GB | 104 s, extrapolated from the first 78 s | 2.6 GB in 54 s |

The machine had no room for two copies of 20 GB, so the transfer was measured on half of it. Transfers between this release and both `8c0d70b` and `07b5534` worked on real processes.
Our first test of damaged tables took 60 s: Pebble searches a damaged block for a flipped bit, which is slow for values of 1 MiB.

## Lists
An entry for each 256 records holds their range of times, because wrong clocks keep times from ascending. A key for each record would need every writer to know the index,
which an earlier release does not during an upgrade. A cache of all records would grow the heap. At 262,800 sweeps a scrape took 2.0 s before the index existed, which is its timeout, and 7 ms with it.
Manifests now store the settings, because a list read 2 MiB of each document for its assumption. Pruning seeks the sweeps that still have data.

## What limits the next factor of ten
- The sender hashes about 450 MB a second on two cores, so an increment of a 600 GB store would take over 20 minutes. A link that breaks more often than that never finishes a transfer.
- Checkpoints, one for each log entry, are 4% of what is kept, and are never deleted.
- The verification before a deletion needs the memory of `verify`, on the leader.
