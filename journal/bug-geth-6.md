# geth-6: a stalled RPC node hung a sweep

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** The sweep outlasted `--max-window`.
- **Cause.** No request had a timeout, and the window was not checked during the preparation.
- **Fix.** Each request has 20 s. A preparation ends with the window or the sweep.
- **Tests.** `TestPreparationFailsAfterStalledCall`, `TestSettlementContinuesAfterStalledCall`, `TestPreparationEndsWithTheWindow`.
- **Rerun.** `stalled_rpc_hangs_sweep.py`: refused after 25 s.
- **Cost.** A node that needs over 20 s for a request refuses the sweep.
