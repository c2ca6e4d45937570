# map-30: a peer that misses the baseline loses its links (partly fixed)

**Found by** a model-run tester of the maps, on real processes.

**Symptom.** One of 60 peers refused probers for the first 60 to 100 s. Two maps had 146 and 147 of 150 stable links, and both were `good`.

**Cause.** The baseline allows only pairs of the peers that it has measured. The grade took every other link for a new one, and did not count it.

**Fix of the grade.** A link counts as a candidate unless a baseline has shown its pair absent, or ended before one of its peers was listed.

**Fix of the links.** The second baseline of [map-29](bug-map-29.md) replaces the first, unless keepers that join would then exceed a tenth of `max_false_links`.

**Remaining.** With that much churn, or if the peer is unreachable for the fills or the proofs of a round, its links stay undecided and count toward the grade.

**Tests** (`internal/sweep`). `TestPeerThatMissesTheFirstBaselineKeepsItsLinks`, whose case had 147 of 150 links before,
and `TestLinksOfAPeerThatMissesAllBaselinesCountTowardTheGrade`. The tester's case was not rerun.

**With channel pairs** there is no baseline, but a peer that is offline in the wait [loses the control channels](standing-grant.md#peers-that-return).
