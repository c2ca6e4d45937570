# geth-12: a restart of the RPC node left accounts unsettled

- **Found by** a model-run tester of the clients and connectors.
- **Symptom.** 20 accounts stayed pending, and later sweeps were refused.
- **Cause.** The wallet knew only that node's pool.
- **Fix.** The saved nonces of [geth-5](bug-geth-5.md).
- **Tests.** `TestBatchThatNodeHasLostIsSettled`.
- **Rerun.** `clients-geth-rpc-restart-loses-settlement.py`, with longer waits: nothing pending after 400 s, and the next sweep was published.
- **Cost.** Each lost batch takes 25 s to settle.
