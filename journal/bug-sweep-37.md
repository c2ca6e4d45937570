# sweep-37: repeated outages of the coordinators prevent a map (fixed)

**Found by** a model-run tester of [channel pairs](channel-pairs-testing.md).

**Symptom.** With all coordinators down for 50 s every 400 s, a simulated sweep of 40 peers had no map after an hour.

**Cause.** Only the leader granted renewals, and a control channel is up to 24 s old when an outage starts. It then expires, and its pair needs a new wait.

**Fix.** A saved [standing grant](standing-grant.md), under which the probers renew the channels without a leader until a deadline.

**Test.** `TestRepeatedOutagesOfTheCoordinatorsCostNoFurtherWait` (lab/simulator).
