# sweep-20: peers that the leader had disconnected tripped the circuit breaker

**Found by** a model-run tester of the budget fixes (`budget2-disconnected-peers-trip-breaker.py`).

**Cause.** A disconnection was final, and counted as a refusal by the peer.

**Fix.** Such peers do not count. If more are disconnected than a batch tolerates, each is reconnected once. The first attempt missed
connections that had not closed yet, and still tripped on 3 of 6 seeds.

**Tests.** `TestFaultOfManyPeersCostsTheirLinksOnlyIfItLasts` fails without the fix.

**Rerun.** Both variants publish a `good` map with 200 of 200 links. The test passed on seeds 3 to 6 and 8. On seed 7, incomplete writes
tripped the breaker when the fault began, before any disconnection.

**Cost.** With 6 of 60 peers failing permanently, simulated sweeps took 8 to 53 s longer.
