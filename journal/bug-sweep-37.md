# sweep-37: repeated outages of the coordinators prevent a map (open)

**Found by** a model-run tester of [channel pairs](channel-pairs-testing.md).

**Symptom.** With all coordinators down for 50 s every 400 s, a simulated sweep of 40 peers had no map after an hour.

**Probable cause.** Only the leader grants renewals, and a control channel is up to 24 s old when an outage starts. It then expires, and its pair needs a new wait.

**Planned fix.** A saved standing grant, under which the probers renew the channels without a leader until a deadline.

**Test.** `TestKnownBugRepeatedOutagesOfTheCoordinatorsPreventAMap` (lab/calibrationtest).
