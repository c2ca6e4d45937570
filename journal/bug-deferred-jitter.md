# Few deferred samples give too low a jitter, and too long delays

**Found by** `TestFindingsOfSimulatedSweep/small_world` (lab/findings), once the budget's stricter bounds had changed that sweep's batches.

**Symptom.** Broadcast times were 1.1% to 1.3% above the truth. The fit took the jitter of 2 ms for 1.58 ms, and the mean delay was 0.38 ms too long.

**Cause.** The residuals of deferred pairs in quiet periods limit the jitter, which is subtracted from every sample. The fit discounts waves, so it absorbs much of those residuals
if the pairs are few. The margins allowed for this leverage, but the limit did not.

**Fix.** The limit is corrected for the leverage. It keeps its sampling error: on synthetic input with 800 pairs, the jitter is still up to 14% too low.

**Test.** `TestFewDeferredPairsKeepTheMeanJitter` (sweep/delay) measures 1.47 to 1.75 ms without the fix, and 1.73 to 1.98 ms with it.
The simulated sweep's broadcast time to 50% is now 0.34% too long, and within 0.9% on ten seeds.

**Cost.** Two more solutions of the linear system in each fit. Their time was not measured.
