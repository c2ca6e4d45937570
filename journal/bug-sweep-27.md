# sweep-27: past prober shortages lengthen the retry delay again

**Found by** a model-run tester of the operator's tools.

**Symptom.** After refusals for `too_few_probers`, a recovery and one other refusal, the retry was due after 120 s instead of 15 s (1 run).

**Cause.** Only the memory of the leader knew that the shortage had ended, and `createSweep` cleared it.

**Fix.** A later scheduled record with another outcome also shows that the shortage has ended.

**Test.** `TestEndedProberShortageLengthensNoLaterRetry` (`internal/leader`) fails without the fix.
