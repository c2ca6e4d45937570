# Streaming a snapshot into the store

## Problem
The last step of a sweep of 100,000 peers took 15 s. A profile of `archive.Publish` showed one core encoding the whole document
before any of it was compressed or hashed. Compression was the largest cost there (39% of the CPU) and in saving observations (35%).

## Measurements
One 8-core virtual machine, three members in one process, synthetic records, three alternating runs of each version:
`go test -run '^$' -bench 'Snapshot/publish|SaveBatch/concurrent|SaveState' ./internal/storage/archive -peer-count 100000`.

| Version | Publish 466 MB | Peak RSS of that benchmark | Stored | 60 observations and their event | CPU for 100 of those |
|---|---|---|---|---|---|
| Before | 2.13-2.57 s | 2.1-2.2 GiB | 53.8 MB | 19-22 ms | 7.8-9.2 s |
| Links encoded in parallel, and streamed | 1.29-1.42 s | 1.1-1.2 GiB | 53.8 MB | 20-22 ms | 8.4-9.1 s |
| And zstd's fastest level | 1.21-1.26 s | 1.1-1.2 GiB | 54.7 MB | 18-19 ms | 6.5-7.0 s |

The faster level stores 6% more for observations. A state write of 150 KB took 2.6-3.6 ms in every version.

We had guessed that the archive was a large part of the 15 s. On an idle machine it was about a sixth. `AppendEvent` reads its
observations again for the evidence checksum; that was too small in the profile to justify a cache.
