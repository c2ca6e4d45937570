# geth-8: nodes with required blocks dropped the probers

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** Connections closed every 15 s.
- **Cause.** Probers ignored header requests.
- **Fix.** They answer header, body and receipt requests with empty lists.
- **Tests.** `TestNodeWithRequiredBlockKeepsConnection`.
- **Rerun.** `required_blocks_drop_probers.py`: 20 links, no closure.
- **Cost.** None.
