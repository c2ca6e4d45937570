# store-8: a catch-up under read load took the leader to 1.5 GB

**Found by** a model-run tester of the storage core (`catch_up_under_read_load.py`).

**Symptom.** While a follower fetched 90 MB over 50 Mbit/s, four readers took the leader to 1.5 GB, and reads failed beside a healthy majority.

**Cause.** Each read causes a heartbeat. These overflowed the link's queue, after which Raft probed the follower. While it probes,
each heartbeat response causes another copy of the same 1 MiB append, outside Raft's limit on unacknowledged bytes.

**Fix.** Appends have their own queue (store-7), which neither heartbeats nor empty appends can overflow. A repeated probe is sent
without its entries. Raft receives one heartbeat response of a probed member for each round of the loop.

**Cost.** A probe that the receiver discarded takes one more round trip. A read whose quorum needs a probed member can wait for the
next heartbeat, which is due every 100 ms. Neither was measured.

**Tests**, in `internal/storage/replica`. `TestReadsDoNotMultiplyTheEntriesOfACatchUp` sent 109 MiB for 4 MiB of entries without the fix.
`TestProbingSendsEntriesAgainOnlyAfterTheirLoss`, `TestProbingCreatesOneAppendForABurstOfResponses` and
`TestProbingDoesNotRestartUnderReadLoad` fail with the three rules of `flowcontrol.go` disabled.

**Rerun.** The case's 80,000 withdrawals take many minutes now that administrative writes run one at a time, so 6429855 wrote them and the
cluster was then upgraded. The follower caught up in 15 s with 86 MiB sent. The peak memory was 236 MiB, and none of 17,601 queries failed.
The unchanged case also passes, but it sent only 6 MiB to the follower, so it no longer has the trigger.
