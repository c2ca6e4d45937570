# map-24: offloading a slow prober loses the peers that only it reaches

**Found by** a model-run tester of the prober fixes, on real processes.

**Symptom.** Only probers with a control round trip of 0.88 s reached some peers. The map was `good`, with 154 of 200 links. 6429855 mapped all, so the fix of sweep-1 caused this.

**Cause**, by reading. `offloadDelayedProbers` gives such a prober no capacity, so it is never a substitute.

**Open.** No fix has been tried, and it has no test yet. A possible fix: end the offloading once the other probers have failed to reach a listed peer.
