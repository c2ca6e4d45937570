# sweep-36: a low budget with a short expiry cannot renew enough channel pairs

**Found by** a model-run tester, and by the test of [map-35](bug-map-35.md). Figures are simulated. It is open, and 8c0d70b published this map.

**Symptom.** With 24 peers, a flood limit of 3 and an expiry of 18 s, a sweep exceeds a window of 75 minutes, or publishes a `degraded` map with 57% of the links after 2,619 s. Of three seeds with a longer window, one had 63% of the links after 7,017 s, and two had not ended after 9,000 s.

**Cause.** Every filled channel of a pass is renewed from its seed until the instant. The owner's two credits renew about 10 channels beside the batches, and a pass needs more pairs than that. Fill rounds used their channels one after the other.

| Attempt | Result |
|---|---|
| Two thirds more pairs at this budget | The renewals starved the staging, and batches were abandoned. |
| Give up the control channels that have been probed, and wait for further pairs | Kept. It ends a stall that lasted until the renewals ran out, and holds 9 filled channels instead of 5. That is still too few. |

A fix would prove the remaining links after the instant, with further waits.

**Test.** `TestKnownBugShortExpiryAtALowFloodLimitGivesNoCompleteMap` (lab/calibrationtest).
