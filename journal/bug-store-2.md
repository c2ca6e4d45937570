# store-2: an abandoned request undid a confirmed write

**Found by** model-run testers of the clients and of request histories (`failover_repeats_write.py`, `paused_follower_replays_write.py`).

**Symptom.** A command timed out on a paused follower and succeeded on the next coordinator. The operator reversed it. The follower
resumed and forwarded the first request: a withdrawal's reason reverted, a sweep started after its cancellation, a prober was drained again.

**Cause.** Nothing in a write said when it was sent. Three more paths had the same effect: the client repeated a write whose response was lost
after someone else's write; a plain HTTP request ran although its client had closed the connection; and a request for a sweep stayed in the leader's queue after its 503.

**Fix.** The store has a random revision. The leader admits an administrative write only with the current revision, replaces it in the same
transaction, and runs one write at a time, under a context that ends with the term. A first attempt has no revision, so it only fetches one (412).
Only a client that still waits can therefore overtake a later write. The last 1,024 request IDs stop a repetition after another write.
For a plain request the coordinator is that client, and asks the kernel whether the connection is still established after it has the revision.

**Rejected.** A deadline needs the client's clock. A request ID alone does not stop a request that never succeeded anywhere.
`net/http` cancels a closed connection's context from another goroutine, which loses the race against the handler.

**Limit.** A plain request has no protection while its close is held back, as by a proxy: nothing tells it from a new one. docs/api.md has the headers for that.

**Cost.** One more HTTP round trip and one more synced Raft entry for each administrative write. The store has one new key, and its format is unchanged.
A plain client that half-closes its connection gets 503.

**Tests**, in `internal/coordinator`, all failing without the fix: `TestDelayedWriteDoesNotUndoLaterWrite`,
`TestWriteWithLostResponseIsRepeatedOnlyWithoutLaterWrite`, `TestPlainWriteNeedsConnectedClient`.

**On real processes.** Both cases pass: no replay in 10 rounds, nor in 8 attempts of each of the three commands.
