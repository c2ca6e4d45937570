# client-29: `GossipmapMapStale` fires during a healthy first sweep (fixed)

Found by a model-run tester of the clients. In a replay of the scrapes of a new go-ethereum cluster, the critical alert fired from
minute 30 of the first sweep, which takes about 80 minutes.

**Cause.** `gossipmap_map_age_seconds` is `+Inf` without a map, so only the rule's `for: 30m` delayed the alert.

**Fix.** `+Inf` counts only if the series existed 6.5 hours ago. A cluster that never publishes is reported 7 hours after its
first scrape, also if scrapes fail in between. A new cluster that replaces another one under the same Prometheus inherits its series.

**Test.** "a new cluster has no map, and one scrape fails" in `deploy/testdata/alerts.yaml` failed before. The replay fires no alert now.

**Cost.** A new cluster without a map is reported after 7 hours, not 30 minutes. Its refusals still raise `GossipmapSweepRefused`.
