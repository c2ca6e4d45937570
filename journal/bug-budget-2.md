# budget-2: a resumed sweep ignored another cluster

**Found by** a model-run tester of the budget (`resumed_sweep_ignores_other_cluster.py`).

**Symptom.** A sweep that resumed beside another cluster's caused 19 messages a second, and up to 27,000 drops.

**Cause.** A new leader took the presence test as passed, and a back-off stopped releases but not staging or renewals. The same happened after an outage of all
probers. Successive clusters also each sent their own truncation frames within a minute: three closed 101 links in a simulation.

**Fix.** The test runs again whenever a whole period has passed without a presence message, and nothing marked is sent until it passes. It asks for the last 70
s of messages, and waits until the latest foreign one is that old. It no longer gives up after 30 s. The query includes a message that nobody stores, so a peer
that answers "held" to everything stops no sweep.

**Tests.** `TestSweepThatResumesWaitsForAnotherCluster` and `TestSuccessiveClustersKeepTheFloodCooldown` fail without the fix. They passed on 8 seeds, and on 2
with reused channels.

**Rerun.** 10 messages a second and no drop. When the case ran to the end, both clusters published.

**Cost.** One round trip after an outage of 5 to 10 s or more, and 70 s after another cluster. If that cluster's sweep goes on for 15 minutes, the waiting one
is refused.

**Limits.** Where channels expire in under 60 s, a stopped cluster is noticed only for that long. Two sweeps that resume within a round trip of each other both
pass, and rely on the back-off.
