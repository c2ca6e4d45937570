# map-31: a map that is withdrawn during a sweep remains its baseline (open)

**Found by** a model-run tester of the fix of [map-27](bug-map-27.md), on real processes (1 run).

**Symptom.** A map of 24 peers was withdrawn 15 s into the next sweep. That sweep's map of 15 peers was `degraded` for missing peers.

**Cause.** A sweep reads the withdrawals only when it is loaded. No fix has been tried.

**Test.** `TestKnownBugMapWithdrawnDuringASweepRemainsItsBaseline` (`internal/leader`).
