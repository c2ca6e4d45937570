# map-20: a map that lacked most links was `good` if their peers left after the instant

**Found by** a model-run tester of the core.

**Symptom.** 36 of 60 peers left the directory just after the instant. The map had 38 of the instant's 200 links, and no reason against its grade.

**Cause.** The grade and the refusal counted only the peers that were listed at the end of the sweep.

**Fix.** They count each peer that was listed at the instant or later, unless it had stopped answering before the instant and then left.

**Cost.** Peer churn degrades more maps.

**Test**, failing without the fix: `TestLinksOfPeersThatLeaveAfterTheInstantCountAsCandidates` in `internal/sweep`.

**Rerun.** `core-departed-links-graded-good.py` is refused, with 38 of 200 candidate links.
