# geth-1: sweeps exceeded the budget on links

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** Links carried 16-17 marked transactions in a second, and 126 after a node restart.
- **Cause.** The spacing began at the echo, which is an announcement. The fetch came later, beside the next push.
- **Fix.** The spacing includes the longest fetch, 10.6 s. A measured bound was rejected, because hidden links are never measured. The test network counts on every connection. Bounding a new link would need each batch mined before the next, which is impossible without `--rpc-url` and removes the releases that reveal full pools. That was reasoned, and not built.
- **Tests.** `TestReleaseWaitsForFetchOfPreviousBurst`, and the budget assertion of the sweep tests, which showed 16 without the fix.
- **Rerun.** `budget_exceeded_on_links.py`: a peak of 15 before, 10 after.
- **Cost.** With geth-2 and geth-10, a map of 32 nodes took about 1,100 s instead of 293 s, and 8.4 million gas instead of 6.2.
- **Open.** A link opens (as after a node restart) while batches are unsettled, or stalls for over 11 s. It carries several batches in one second; go-ethereum enforces no limit. A 20 s stall gave 14 in one of two runs, and has no test. Expected to fail: `TestKnownBugNewLinkFetchesAllPendingBatches` (geth/cmd/gossipmap-geth).
