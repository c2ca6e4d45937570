# map-16: reused channels admit a keeper that loses its pool

**Found by.** An earlier model-run audit, by reasoning ([baselines](baselines.md)).

**Symptom.** Reproduced in the simulator: on a ring of 20 peers, a hidden keeper loses its pool 5 minutes into the wait and keeps its two links. Its path is published in a `good` map.
The emulator has no such restart, so it was not shown on real processes. Neither has a pool size below 4,096 messages, so eviction was not tried.

**Cause.** The keeper then has neither the earlier fills nor a reason to ignore their channels, and accepts the second seeds. It also carried the probes of the baseline, which therefore allows its pair.

**Fix.** None; the bug is open. No observation shows a hidden peer's pool. Two proofs on channels whose periods from fill to seed do not overlap would withstand one restart,
at the price of a second wait. That is not tried. For a keeper that joins, `TestKeepersThatJoinAfterTheFillsLeaveNoFalseLink` passes, and the rest of that risk is in `expected_false_links`.

**Test.** `TestKnownBugKeeperThatRestartsAfterTheFillsIsPublishedAsALink` (`internal/lab/calibrationtest`) is expected to fail.
