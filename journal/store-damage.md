# Detecting writes that a store has lost

## Problem
Pebble reads a damaged record of its manifest or of its last write-ahead log as the end of that file. One flipped bit left a
member without 37 of 160 keys, but with its applied index, so it reported that it had caught up. A single coordinator opened
without 10 of 20 acknowledged writes.

## Options
| Option | Result |
|---|---|
| A digest of all keys and values beside the applied index | Not built. Checking it reads the whole store, 90 GB a year, before the member may vote. |
| Parse the manifest strictly | Not built. A torn last record is normal after a crash, and a deleted log file would go unnoticed. |
| Look for gaps in the Raft log | Misses a lost batch that only applied entries. Used once, when a version 1 store is upgraded. |
| **Each batch deletes marker n and adds n + 1** | Any lost batch leaves a marker. Two small keys for each batch, and one short scan at a start. |
| A marker of a clean stop, for the log's end | Not built. It misses damage after a crash. |
| **A second file with the last synced index** | One more fsync for each write, so only a single member keeps it. |

Changed bytes within a table are left to Pebble's block checksums.

`TestDamageToAnyFileLosesNothingSilently` deletes, truncates, zeroes and flips bits in every file. Without the markers only
manifest cases fail, and the watermark has failing cases of its own.

## What failed
- The first damage test passed with the markers switched off. It restarted the member twice; the loss shows after one or
  three restarts. The test now builds two kinds of store. The first test of an unreadable block also passed on the old code.
  Running each new test against the old code found both.
- We first recovered from Pebble's panic after a failed log write. During a log rotation that panic unlocks an unlocked mutex,
  which Go cannot recover from. Errors are now caught in the file system wrapper, before Pebble sees them.
