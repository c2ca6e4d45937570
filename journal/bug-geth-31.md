# geth-31: the cost of a running sweep decreased after a change of leader

**Found by** reading the code, and reproduced on 5 real nodes.

**Symptom.** Across a restart of three coordinators, the API gave a `cost` of 399,000, then 147,000, then 525,000 gas.

**Cause.** The stored record of a running sweep was written only when its peak of probes rose. The API served that until the new leader planned a batch.

**Fix.** The leader reports and stores the cost once each batch is saved, and a new leader starts from the cost of the saved batches.

**Rerun.** 378,000, 504,000 and 609,000 gas.

**Cost.** One more write for each batch, on go-ethereum only.

**Tests.** `TestResumedSweepReportsSavedCost` and `TestStoredRecordHasReportedCost` fail without the fix.
