# geth-13: a high tip made the settlement unaffordable

- **Found by** a model-run tester of the clients and connectors.
- **Symptom.** At 25 gwei no account was settled.
- **Cause.** The whole fee cap was scaled with the tip.
- **Fix.** The tip is added, and the cap is limited by the balance.
- **Tests.** `TestSettlementWithHighTipFitsDocumentedBalance`.
- **Rerun.** `clients-geth-settlement-exceeds-balance.py`: all settled.
- **Cost.** None.
