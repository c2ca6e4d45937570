# map-29: a keeper that is disconnected during the fills is published as a link

**Open.** **Found by** reasoning about the fix of [map-16](bug-map-16.md), and shown in the simulator.

**Symptom.** A hidden keeper loses both of its links just before the fills, keeps its pool, and regains the same neighbors before the second seeds. A `good` map has its path as a link.

**Cause.** It has the control channels and no fill, so it relays every probe.

**Not tried.** A control channel that advances with each fill would leave such a keeper with a gap. It would outlast the fills in a small pool, so each link would need a probe on both kinds.

**Test**, expected to fail: `TestKnownBugKeeperThatIsDisconnectedDuringTheFillsIsPublishedAsALink` in `internal/lab/calibrationtest`.
