# map-30: a peer that misses the baseline loses its links (partly fixed)

**Found by** a model-run tester of the maps, on real processes.

**Symptom.** One of 60 peers refused probers for the first 60 to 100 s. Two maps had 146 and 147 of 150 stable links, and both were `good`.

**Cause.** The baseline allows only pairs of the peers that it has measured. The grade took every other link for a new one, and did not count it.

**Fix of the grade.** A link counts as a candidate unless a baseline has shown its pair absent, or ended before one of its peers was listed.

**Open.** The links stay undecided. Publishing them needs a baseline that includes the peer, before further fills. That was not tried.

**Tests** (`internal/sweep`). `TestLinksOfAPeerThatMissesTheBaselineCountTowardTheGrade` fails without the fix.
`TestKnownBugPeerThatMissesTheBaselineLosesItsLinks` is expected to fail. The tester's case was not rerun.
