# geth-17: a resumed sweep ignores a lower `--max-gas`

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** After a restart with a limit of 300,000, the sweep used 1,071,000 gas (2 of 2 runs).
- **Cause.** By reading: a resumed sweep takes `CostLimit` from its saved preparation.
- **Fix.** None was attempted: the bug is open.
- **Test.** None yet.
