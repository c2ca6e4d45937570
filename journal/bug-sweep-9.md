# sweep-9: departed peers tripped the circuit breaker

**Found by** a model-run tester of the maps (`departure_trips_breaker.py`).

**Symptom.** When 20 of 60 peers left the network and the directory, the sweep was refused because they were "still listed".

**Cause.** The roster drops an unlisted peer only once it is lost, and the breaker counted it at that same moment.

**Fix.** The breaker leaves out the peers that the latest reading of the directory lacks.

**Tests.** `TestOnlyListedPeersTripTheCircuitBreaker` fails without the fix, and also requires the trip if the peers stay listed.

**Rerun.** The map is published 60 s after the departure.

**Cost.** None.
