# map-91: an outage that no prober witnesses (fixed)

**Found by** a model-run tester, in the [check of the promises](promise-check.md).

**Symptom.** A `good` simulated map had all 7 links of a peer that was offline from 10 s before the instant to 1 s after it. It stated 0.0003 expected false links.

**Cause.** An interruption needed a witness: a prober that had lost this peer's connection and kept its others. Both of the peer's probers had been killed 45 s earlier, and no batch had seen
the connections of their substitutes. The peer missed the last four batches before the instant, and that counted as a fault of probers.

**Fix.** A peer that misses the batches of over 4 s, and whose connections do not persist, is interrupted from the first of them on, with or without a witness.
Counting every missed batch was tried first. It refused a test's sweep in which three probers die at the start of the control stage, with 32 of 81 links.

**What remains.** A shorter absence shows nothing if both of the peer's probers have failed since it was last seen.

**Test.** `TestMissedBatchesAreAnInterruptionWithoutAWitness` (sweep/carrier).
