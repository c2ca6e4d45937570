# map-24: offloading a slow prober loses the peers that only it reaches

**Found by** a model-run tester of the prober fixes, on real processes.

**Symptom.** Only probers with a control round trip of 0.88 s reached some peers. The map was `good`, with 154 of 200 links. 6429855 mapped all, so the fix of sweep-1 caused this.

**Cause.** `offloadDelayedProbers` gives such a prober no capacity, so it was never a substitute.

**Fix.** It is the last choice of substitute. Once it reaches such an entry, it is no longer offloaded in that sweep.

**Test.** `TestPeersThatOnlyProbersWithSlowControlPathsReachAreMapped` (lab/simulator) had 88 of 200 links, and has all.

**Cost.** Such a sweep runs at the pace of the slow path: 141 to 192 simulated seconds in the test. A prober with a round trip above 4 s can hold no lease, and counts as failed.
