# map-34: default maps at the churn of `living` are degraded (fixed at the churn of `living`)

**Found by** a model-run tester of the operator's tools, on real processes.

**Symptom.** On 100 peers with 5% link churn and 5% peer churn an hour, 3 of 3 default maps were `degraded`, and raised `GossipmapMapDegraded`: 5.4 to 6.5% of their proved links were undecided.
The full-size `living` had 5.3%, simulated on seed 9101. All had every stable link, and no false one.

**Cause.** It is [map-26](bug-map-26.md) at a higher rate of new links, because each joiner brings some. Over 5% degrade a map, so the grade is true.

**No fix.** map-26 records the attempt to publish such links, which admitted a false one. A higher limit would only loosen the grade.

**Test.** `TestKnownBugLinksNewerThanTheFillsStayUndecided` shows the undecided links. No test shows the grade.

**Since.** [Channel pairs](channel-pairs.md) have replaced the fill rounds, and the text above describes those.
