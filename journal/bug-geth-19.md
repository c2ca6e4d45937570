# geth-19: a resumed sweep without probers reports too low a cost

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** A sweep cancelled before its probers returned recorded 147,000 gas, and used 441,000 and 420,000 in two runs.
- **Cause.** Only `planBatch` copied the cost from the executor, so `endSweep` saved a stale record.
- **Fix.** The end of a resumed sweep reads the cost from the saved state.
- **Test.** `TestResumedSweepWithoutProbersRecordsWholeCost`.
- **Cost.** None.
