# store-6: a restored minority paused a running cluster

**Found by** model-run testers of the operator's tools, the storage core and the clients' history.

**Symptom.** One of five members was restored while another restarted. The three that kept running then counted as a restored cluster:
the sweep was cancelled and the schedule paused.

**Cause.** A restored member reported the term that it would use as its current one. Any member in the restart rule adopted it, and Raft
spread it.

**Fix.** The report has the proposed term in a field of its own. Nobody adopts it before the decision of [store-4](bug-store-4.md), which a
running majority prevents. `--trust-disk` spread the term too, and now has no effect on an undecided store.

**Failed attempt.** The first test only delayed the connections to the majority, and passed in 6429855 by a race. It now keeps the restored
member from reaching the majority until the restarted one has caught up.

**Tests.** `TestRestoredMinorityLeavesARunningMajorityAlone` and the search "5 members, restore" of `TestExhaustiveSearch` fail in 6429855.

**Rerun.** `restored_minority_pauses_cluster.py`, also with `--one-restored`, `restored_member_during_election.py` and
`restored_member_restores_cluster.py` pass.

**Cost.** One more round of reports at a restored store's first start. A restored cluster needs all members at that start, even with `--trust-disk`.
