# geth-18: old batches are settled again after a chain reset

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** The next sweep first mined 567,000 and 546,000 gas in two runs, under `--max-gas 1`.
- **Cause.** `getEndNonce` detects a reset by `nonce < First`, which is never true for `First` 0. It came with the fix of geth-5.
- **Fix.** The cluster saves that a sweep's settlement has succeeded, and later sweeps then ignore its nonces. Without that record, as after a leader change during the settlement, the batches are still settled on the reset chain, whose pools can hold them.
- **Tests.** `TestFinishedSweepLeavesNoUsage`, and on real nodes `TestChainResetRepeatsNoSettlement`: without the fix, a sweep of 420,000 gas mined 819,000.
- **Cost.** One more key in the saved state.
