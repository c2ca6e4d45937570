# sweep-32: the wait after a circuit breaker trip was recorded as an outage

**Found by** a model-run tester of the fix of [sweep-29](bug-sweep-29.md), on real processes (1 run).

**Symptom.** With an interval of 3 minutes, the slots of that wait were missed because "the cluster had no leader, or another sweep was running".

**Cause.** The reason did not know of the wait.

**Fix.** It names the wait if that covered a slot.

**Test.** `TestSlotsMissedAfterACircuitBreakerTripNameIt` (`internal/leader`) fails without the fix. The tester's case was not rerun.
