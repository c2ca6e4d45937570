# map-31: a map that is withdrawn during a sweep remains its baseline

**Found by** a model-run tester of the fix of [map-27](bug-map-27.md), on real processes (1 run).

**Symptom.** A map of 24 peers was withdrawn 15 s into the next sweep. That sweep's map of 15 peers was `degraded` for missing peers.

**Cause.** A sweep read the withdrawals only when it was loaded.

**Fix.** The leader reads them again just before it builds the map, and saves a changed baseline as an event, so the grade still depends only on the events.
A withdrawal during the build and its verification counts as one after the publication.

**Cost.** One more read of the manifests for each sweep.

**Test.** `TestMapWithdrawnDuringASweepIsNotItsBaseline` (`internal/leader`).

**Rerun.** On real processes, the map of 15 peers is `good`.
