# map-4: slow wall clocks shortened the wait for a reused channel

**Found by.** A model-run tester of reused channels (`restart_with_slow_clocks.py`).

**Symptom.** After an outage of 90 s from which all processes returned with wall clocks 120 s behind, the path of a keeper with an expiry of 120 s was published as a link.

**Cause.** The age of a fill at its second seed bounds the expiry of the peers that accept that seed. It was a difference of cluster times, and a new leader takes
cluster time from the wall clocks if no prober has survived.

**Fix.** The leader saves the readings of the probers' monotonic clocks with its own. Its successor dates that moment by any surviving prober, and moves the fills back by as much
as its cluster time can lag. Without such a prober nothing bounds the outage, so it discards the fills. The verifier rejects a fill that is stated to be younger than its result.

The same mistake understated the idle time of canaries, which are now corrected or discarded likewise. An inherited alarm whose time was ahead of a new sweep's start
would have voided every batch until then, and no longer does.

**Test.** `TestRestartWithWrongWallClocksLeavesNoFalseLink` (`internal/lab/calibrationtest`), `TestLaggingClusterTimeDoesNotShortenTheIdleTimeOfCanaries` and
`TestCanariesAreDiscardedIfNoProberOutlivesTheLeader` (`internal/leader/execute`), and `TestInheritedAlarmDoesNotFollowTheStartOfTheSweep` (`internal/leader`). Each failed before its fix.

**Rerun.** `restart_with_slow_clocks.py` published all 18 links and no false one.

**Cost.** If the leader and all probers restart together, the sweep repeats its fills and their wait of 11 minutes, or an unfinished canary test.

Two simulated sweeps showed a related fault outside this change: after a complete restart during the expiry test, wall clocks that were 150 s ahead
caused a false `unusable_channel_expiry`. Both publish with the fix of [map-18](bug-map-18.md).
