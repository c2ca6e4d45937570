# map-21: a route change between probers and peers gives wrong delays

**Found by** a model-run tester of the core.

**Symptom.** A proxy added 30 ms each way to a quarter of the peers in mid-sweep. The bounds of `good` maps then covered 90.4% to 94.6% of the delays.

**Cause.** The fit has one constant leg for each connection. Samples on one side of the change got the leg of the other side.

**Fix.** Each connection keeps the highest level that four consecutive round trips have held steadily. If that is clearly above its least round trip, the bounds of all links of its peer
widen by the difference, which covers a rise, a fall and a change in one direction. The estimates are not corrected. A change of the round trip below about 10 ms, or one that lasts fewer than four round trips, is left to the margins for noise.

A first threshold that depended only on the jitter took queues for route changes on 11% of the connections of overloaded machines, and failed `TestDeferredMarkersTimeLinksOnOverloadedMachines`.
It now also follows how much round trips vary in a typical batch.

**Test.** `TestBoundsCoverDelaysAcrossARouteChange` (sweep/delay) has coverages from 92.0% without the fix, and from 98.2% with it.
Reruns of `core-route-change-delays.py` covered 99.6% and 99.1% of 700 links with the first threshold, and 99.9% with the final one.

**Cost.** Wider bounds at such peers. If they have over half of the links, the map can be `degraded`.
