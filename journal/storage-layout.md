# Storage layout

## Problem
A year of maps is about 73 GB. Start-up time and memory must not grow with it, and the leader's state writes are on the
path of every release.

## Decisions
- **One Pebble database for the log and the data.** The state is always on disk, so there is no periodic Raft snapshot,
  and log compaction is a range deletion. One write-ahead log orders appends before applies, so only appends need fsync.
  An in-memory log was rejected because memory would limit how far a member may lag.
- **Transfers are ingested.** The receiver writes sorted tables beside the store and installs them with one
  `IngestAndExcise`. Writing through batches would not be atomic. Backups use the same stream.
- **No incremental transfer** (since added by checksums: see `map-storage.md`). It needs a modification index and tombstones. The 512 MiB log covers about ten full-size
  sweeps; beyond that a member receives everything. At the rate below, a year extrapolates to 12 minutes.
- **A full disk blocks.** Pebble treats a failed log write as fatal. A free-space threshold would race with other
  programs, so the file system wrapper retries `ENOSPC`, and the member behaves as a paused one. The tests inject the
  error; they do not fill a real file system. Our first version let the error through during start-up, expecting
  `pebble.Open` to fail. It retried its first flush forever instead.

## Measurements
An 8-core machine shared with other jobs (load average 50 or more), all members in one process, ext4, synthetic records.
Each figure is from one or two runs.

| Operation, 3 members | Time |
|---|---|
| State write of 150 KB | mean 9.3 ms, p99 47 ms |
| 60 observations, one after another | 257 ms |
| 60 observations at once (group commit and parallel compression), and their event | 86 ms |
| Publish 70 MB of JSON | 1.8-1.9 s; about 0.56 s of CPU to encode and 0.7 s, in parallel, to compress |
| Read and verify it | 0.19-0.21 s |
| Read 90 batches of 60 observations | 1.3-1.4 s; 1.0 s of CPU, in parallel, three quarters of it CBOR |

| Store, 2 members | Open | Full transfer | Peak heap during it | Peak RSS of the whole benchmark |
|---|---|---|---|---|
| 128 MiB | 28 ms | 1.9 s | 25 MiB | 212 MiB |
| 1,536 MiB | 17 ms | 15.7 s | 22 MiB | 283 MiB |

No store of a year's size was built.
