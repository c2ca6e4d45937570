# map-91: an outage that no prober witnesses (fixed)

**Found by** a model-run tester, in the [check of the promises](promise-check.md).

**Symptom.** A `good` simulated map had all 7 links of a peer that was offline from 10 s before the instant to 1 s after it. It stated 0.0003 expected false links.

**Cause.** An interruption needed a witness: a prober that had lost this peer's connection and kept its others. Both of the peer's probers had been killed 45 s earlier, and no batch had seen
the connections of their substitutes. The peer missed the last four batches before the instant, and that counted as a fault of probers.

**Fix.** A peer that misses a batch, and whose connections do not persist, is interrupted from that batch on, with or without a witness.

**What remains.** An outage that starts after the last batch before the instant, or lies between two batches, shows nothing if both of the peer's probers have failed since it was last seen.

**Test.** `TestMissedBatchesAreAnInterruptionWithoutAWitness` (sweep/carrier).
