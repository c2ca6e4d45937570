# map-27: a withdrawn map degrades the maps of the next 7 days

**Found by** a model-run tester, by reading. It was reproduced in a test of the leader's core.

**Symptom.** After a map of a wrong, larger directory was withdrawn, its peer count remained the baseline. Each later map was then graded `degraded` for missing peers.

**Cause.** The directory's history took the latest map as its baseline, and never read withdrawals.

**Fix.** Each sweep checks whether the baseline's map is withdrawn, and then selects the latest other map that qualifies. It reads all manifests once for that.

**Test.** `TestWithdrawnMapIsNoBaselineOfThePeerCount` (`internal/leader`) fails without the fix.
