# sweep-4: a keeper that joined during the wait refused the sweep

**Found by.** A model-run tester of reused channels (`joined_keeper.py`), and one of the maps (`exclusion-failed.yaml`).

**Symptom.** A reachable keeper that joined between the fills and the second seeds caused `exclusion_failed`.

**Cause.** It lacks the fill, accepts the seed and keeps it. The leader stopped renewing it as a keeper, so it relayed without being a member, which counted as a failure of the expiry.

**Fix.** Such a keeper stays a member and holds blockers. If a peer that has joined since the fill still relays as a non-member, the engine and version 3 of the proof rules accept the batch.
The baseline covers it as it does a hidden keeper that joins, and its echo of a marker voids that probe.

**Test.** `TestReachableKeeperThatJoinsAfterTheFillsCostsOnlyItsPairs` (`internal/lab/calibrationtest`) requires every stable link between the other peers. Its first seed was refused before the fix.

**Rerun.** `joined_keeper.py` published after 1,539 s, with one joined keeper. Simulated, `exclusion-failed.yaml` no longer ends with `exclusion_failed`, but still has no map: it is refused with `insufficient_evidence` after 6,997 s.
It has 40% keepers and 300% peer churn an hour, so hardly a peer of the baseline is left by then. See [map-2](bug-map-2.md).

**Cost.** None measured.
