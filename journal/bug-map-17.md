# map-17: clustered networks with churn withhold many links (open)

**Found by** a model-run review and earlier audits, in the simulator.

**Symptom.** `mix-2190086.yaml` still publishes 87% of its stable links without packet queues, and 72% with them. On 100 clustered peers with 200% link churn an hour, five maps had 36% to 92%,
all graded `degraded`, and a sixth sweep was refused. `join-4200103.yaml` was not rerun.

**Cause.** In a cluster, a closed link often reopens. Proved links move to `uncertain_links` until the [expected false links](reopening-risk.md) are within `max_false_links`.
Recall depends strongly on timing: three small changes of the pacing each moved that one seed from 72% to between 80% and 93%. The fall since 1cbd5af was not traced.

**No fix was tried.** It needs proofs closer to the instant. Publishing the links as they are would add false ones.

**Test.** `TestKnownBugClusteredNetworkWithChurnHasLowRecall` (lab/audittest).
