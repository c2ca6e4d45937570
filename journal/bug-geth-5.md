# geth-5: leftover transactions blocked later sweeps

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** Sweeps were refused for unsettled accounts or full pools.
- **Cause.** A refused preparation settled nothing, and the eth API does not show staged transactions.
- **Fix.** The cluster saves the keys of each channel, and the wallet settles up to them, also before a sweep.
- **Tests.** `TestPreparationSettlesAccountsAfterRestart`, `TestStagedBatchesAreSettledBeforeTheirAccountsAreReused`, `TestKeyCountsIncludeBatchThatLeaderChangeAbandons`, `TestSuccessorRecordsUsageOfLatestSweep`.
- **Rerun.** `leftover_versions_refuse_sweep.py` passes. `unsettled_accounts_block_sweeps.py` passes with its set-up wait raised from 120 to 300 s. Eight consecutive sweeps on 60 accounts, with hidden nodes and two leader kills each, were exact, and so were four more with geth-10 fixed.
- **Cost.** A sweep first waits for the settlement, until 2 minutes pass without progress. The saved state has new optional fields.
