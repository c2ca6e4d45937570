# geth-17: a resumed sweep ignores a lower `--max-gas`

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** After a restart with a limit of 300,000, the sweep used 1,071,000 gas (2 of 2 runs).
- **Cause.** A resumed sweep took `CostLimit` from its saved preparation.
- **Fix.** It takes the limit of its leader, through `SweepGuard.ResumeSweep`.
- **Tests.** `TestResumedSweepTakesCostLimitOfLeader`, `TestResumedSweepHasConfiguredGasLimit`.
- **Cost.** None.
