# The leader's memory over a year

## Problem
The leader's resident memory rose from 33 to 141 MiB over 86 small sweeps, and did not seem to level off. We suspected a leak.

## Finding
We found none. Followers grow too (29 to 99 MiB, while the leader goes from 36 to 143), and the goroutine count is constant.
A heap profile after 200 sweeps has 64% in Pebble's buffers and over 20% in zstd's encoders. Without cgo, Pebble's memtables and
cache are on the Go heap, where the collector's headroom doubles them. Memtables start small and double up to 16 MiB, so a
network that writes 1 MB a sweep needs about 40 sweeps to fill them. With 1,500 peers the same level is reached after 5.

| Way to show a year | Result |
|---|---|
| Real processes | A sweep takes at least 35 s, so 14 hours. We ran 71 and 52 sweeps. |
| The simulator | Its store keeps one sweep in memory, so it cannot show this growth. |
| **The simulated leader on the real store** | 1,460 sweeps in 13 minutes. Outside the store, 3.9 MiB after sweep 73 and 4.1 MiB after the last. It leaves out the sockets and the API. |

The buffers keep their sizes: they are small beside the memory of one full-size sweep.

## What failed
The test first counted zstd's buffers, which are allocated one core at a time, and reported a leak of 3 MiB. Pooled buffers
also moved to the store's side of the count, which ended occasional steps of 2 MiB.
