# map-32: a keeper that gains neighbors after the fills passes as a link (open)

**Found by** a model-run tester of the fix of [map-16](bug-map-16.md), in simulation and in one run of real processes.

**Symptom.** On 30 peers with hidden keepers and 300% link churn an hour, seed 4063, the map has a pair that was never linked, and expects 0.003 false links.
The same seed has no false link at 8281a10, whose sweep has another timing.

**Cause**, not fully traced. One keeper had no link during the fills, and then gained new neighbors. An older keeper apparently carried the pair in the baseline and on the control channel.
The estimate of this risk counts only peers that join.

**No fix has been tried.**

**Test.** `TestKnownBugKeeperThatGainsNeighborsAfterTheFillsIsPublishedAsALink` (lab/calibrationtest).
