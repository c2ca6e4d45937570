# map-28: an upgrade in mid-sweep resumed a sweep without reused channels

**Found by** a model-run tester of the maps, on real processes.

**Symptom.** A default sweep of f7c0453 continued after the upgrade, and published a keeper's path as a link on 3 of 3 seeds.

**Cause.** The check of [map-5](bug-map-5.md) compares the version of the proof rules, which the new default had not raised.

**Fix.** [map-8](bug-map-8.md) raises it to 4, so such a sweep is refused, and its data is kept.

**Test.** The case `release f7c0453` of `TestSweepResumesOnlyOnItsNetworkAndWithCurrentSafeguards` (`internal/leader`).
