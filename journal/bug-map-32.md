# map-32: a keeper that gains neighbors after the fills passes as a link

**Found by** a model-run tester of the fix of [map-16](bug-map-16.md), in simulation and in one run of real processes.

**Symptom.** On 30 peers with hidden keepers and 300% link churn an hour, seed 4063, the map has a pair that was never linked, and expects 0.003 false links.
The same seed has no false link at 8281a10, whose sweep has another timing.

**Cause**, from the truth and the peers' pools. One keeper had no link until 583 s, and so neither the control channels nor the fills of the proofs. It gained the two ends at 666 s and 761 s,
accepted the second seeds and carried both proofs. Another keeper had both ends as neighbors throughout, and so could carry the pair in the baseline and on the control channel.

**Fix.** That of [map-29](bug-map-29.md), with its cost: the first keeper gets the fills of the second round. The estimate of the remaining risk, of a different keeper in each round,
now also counts the peers that gain their first link.

**Test.** `TestKeeperThatGainsNeighborsAfterTheFillsIsNoLink` (lab/calibrationtest), whose case had a false link before.
One run of that network on real processes, without faults, had no false link and took 1,726 s.
