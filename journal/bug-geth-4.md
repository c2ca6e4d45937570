# geth-4: the settlement was not mined

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** Accounts stayed pending at a low or fallen base fee.
- **Cause.** The fee cap could equal the tip, and derived from the current base fee only.
- **Fix.** The cap has room for both, and doubles while the node rejects it.
- **Tests.** `TestSettlementIsMinedAtAnyBaseFee`, `TestSettlementReplacesEarlierOneWithLowFeeCap`.
- **Rerun.** `settlement_ignores_base_fee.py` and `settlement_underpriced.py`: nothing pending.
- **Cost.** Replacing a stuck settlement raises its tip by an eighth.
