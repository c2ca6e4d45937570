# store-7: a large entry on a slow link caused endless elections

**Found by** a model-run tester of the storage core (`large_entry_election_loop.py`).

**Symptom.** A roster of 15,000 entries over 10 Mbit/s caused about 27 elections a minute.

**Cause.** Heartbeats shared one connection with the log entries, and waited behind the 2.4 MB roster for longer than the election
timeout. Each new leader wrote it again. A transfer had a similar fault: its idle timeout of 10 s covered the write of a whole value.

**Fix.** A link has a second connection for Raft's appends. Both must reach the same incarnation, and they close together.
A transfer renews its deadline every 64 KiB.

**Rejected.** Interleaved fragments of frames need a new protocol version. 6429855 already accepts several connections from one member.

**Cost.** Two connections and two handshakes for each link. No format or protocol version changes.

**Limit.** Other frames can now overtake an append, as they could across a reconnection. The exhaustive search still delivers a link's frames in one order.

**Tests**, in `internal/storage/replica`, both failing without the fix: `TestSlowEntryCausesNoElection`, `TestTransferTimesOutOnlyWithoutProgress`.

**Rerun.** No election in 60 s and a saved roster, at 10 Mbit/s and at 1 Mbit/s. In a rolling upgrade of three processes from 6429855,
all members read a write after each step, under an old and under a new leader.
