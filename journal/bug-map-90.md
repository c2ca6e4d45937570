# map-90: a retry clears a link that opened beside a keeper (partly fixed)

**Found by** a model-run tester, in the [check of the promises](promise-check.md).

**Symptom.** A simulated map had a link that opened 22 s after the instant. A keeper had carried its control probe in 210 ms, and the link itself took 64 ms.

**Cause.** The mismatch of the transits caused a retry. Both probes of a retry follow the instant, so the new link carried both, and they agreed. The map still cited the first control probe.
The retry also put the link among those with the least risk. The delay estimator's own test for a change missed it too, probably because other pairs beside keepers raise its threshold.

**Fix.** A link whose first replay was faster keeps that change for its risk. It is then the first to be withheld. The map of the symptom rose from 0.043 to 0.046 expected false links, and still has the link.

**Not done.** Withholding every such link would also withhold true ones whose control probe has lagged, at most 0.5% of a batch. Their earlier exclusive transits could clear them.
The cost in recall needs a run on real processes at full size.

**Tests.** `TestFasterReplayBearsTheRiskAfterItsRetryAgrees` and `TestKnownBugRetryClearsALinkThatOpenedBesideAKeeper` (sweep/pairing).
