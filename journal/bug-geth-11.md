# geth-11: a reorganization exceeds the budget

- **Found by** a model-run tester of the clients and connectors.
- **Symptom.** 92-118 marked transactions crossed a link in a second.
- **Cause.** One block holds most of a settlement, and nodes relay it again if it is dropped.
- **Fix.** None was built. One batch for each block would slow the settlement, and fail at a depth of two.
- **Tests.** See below.
- **Rerun.** Not rerun.
- **Cost.** None.
- **Open.** A reorganization drops a block of a settlement. Links carry its marked transactions in one second; go-ethereum enforces no limit. Expected to fail: `TestKnownBugReorganizationRelaysSettledBatches` (geth/devp2p).
