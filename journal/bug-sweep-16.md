# sweep-16: The retry delay outlasted a shortage of probers

Found by a model-run tester of the operator's tools. Probers that were installed 315 s after the coordinator waited minutes for
the first sweep.

**Cause.** The delay doubled with every refusal, whatever its reason. For the same cause, a circuit breaker trip was retried after
15 s, while its drops still counted toward a ban.

**Fix.** Once a shortage has ended, its refusals do not lengthen the delay. A trip is retried after at least 10 minutes, the
duration of a ban. The next slot and a client's request do not wait for that.

**Tests.** `TestSweepStartsOnceTheProberShortageEnds` and `TestRetryAfterACircuitBreakerTripOutlastsBans` failed before.

**Rerun.** `operator-first-sweep-backoff.py`: the sweep starts within 60 s of the probers.

**Cost.** The retry after a circuit breaker trip comes after 10 minutes instead of 15 s.
