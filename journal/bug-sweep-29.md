# sweep-29: a scheduled sweep follows a requested sweep's circuit breaker trip at once

**Found by** a model-run tester of the operator's tools, by reading. It was reproduced in a test of the leader's core.

**Symptom.** If a slot or a retry was due, the schedule started a sweep right after the trip, while peers could still be banning the probers.

**Cause.** The wait of 10 minutes applied only to the retry of the slot whose sweep had tripped the breaker.

**Fix.** It applies to every scheduled start, after the trip of any sweep. That can delay a slot by 10 minutes.

**Test.** `TestScheduledSweepWaitsAfterACircuitBreakerTripOfARequestedSweep` (`internal/leader`) fails without the fix.
