# sweep-27: past prober shortages lengthen the retry delay again

**Found by** a model-run tester of the operator's tools.

**Symptom.** After refusals for `too_few_probers`, a recovery and one other refusal, the retry was due after 120 s instead of 15 s (1 run).

**Cause.** By reading, `createSweep` clears `hasRecovered`.

**Open.** No fix has been tried, and it has no test yet.
