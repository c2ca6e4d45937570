# budget-5: a hidden peer's lower limit is missed, and its links close (open)

**Found by** an earlier audit, also on real processes.

**Symptom.** Simulated, `gap-3200057.yaml` still closes 3 links and `rules-950112.yaml` one. With one hidden peer of limit 3 among 40 peers, 3 of 6 sweeps kept a budget of 10,
and closed 12 to 19 links.

**Cause.** A test frame shows a hidden peer's limit only if that peer is the first to deliver it to some other peer. A joiner arrives after the test; that part was not reproduced,
because an emulated joiner has the class of the peer that it replaces.

**No complete fix exists.** A hidden peer with one link relays to nobody, so no echo or answer depends on its limit, or on its link. Only a budget at or below that limit protects it.
Peers with more links could be found more often, by the test on two channels in [gap frames](gap-frames.md). That was not built.

**Test.** `TestKnownBugMissedHiddenFloodLimitClosesLinks` (lab/audittest).

**Attempt with more origins, not merged.** With reused channels, gap frames came from up to 64 origins, and the second frame then measured the exact limit. Simulated sweeps that closed links
fell from 13 to 8 of 30. Four tests of lab/calibrationtest failed with it, three of them untraced. `bug-budget-5.patch` has the change against 906f366, with the fix of budget-15.
