# sweep-19: a short stall of many peers tripped the circuit breaker

**Found by** a model-run tester of the core (`core-short-stall-trips-breaker.py`).

**Symptom.** A pause of 25 s at half of the peers refused the sweep after 23 s.

**Cause.** The breaker's 38 s counted from the last change among the probers, and not from the loss of the peers.

**Fix.** Once too many peers are lost, no batch is planned. The breaker trips if that lasts for 30 s, about 45 s after the loss.

**Tests.** `TestShortOutageOfManyPeersDoesNotTripTheCircuitBreaker` fails without the fix, and also requires the later trip.

**Rerun.** Two runs published: a `degraded` map with 179 of 200 links, whose loss was not traced, and a `good` one with all 200.

**Cost.** A real trip comes 30 s later.
