# client-14: a hung disk fired no alert

**Found by** a model-run tester of the operator's tools, with a real Prometheus.

**Symptom.** With every fsync delayed on the leader and a follower, `/readyz` failed everywhere, `gossipmap_leader` stayed 1, and no alert fired.

**Cause.** The gauge came from the leader core, which only the blocked Raft loop would have ended. No gauge had readiness.

**Fix.** The leader's gauges need a read index. `gossipmap_ready` and `GossipmapCoordinatorNotReady` cover a member that is connected but does not serve.

**Cost.** One more read index for each scrape.

**Tests**, failing without the fix: `TestLeaderWithHungDiskExportsNoLeadership`, `TestAlertRules`.

**On real processes.** The tester's case passes.
