# geth-1: sweeps exceeded the budget on links

- **Found by** a model-run tester of the go-ethereum connector.
- **Symptom.** Links carried 16-17 marked transactions in a second, and 126 after a node restart.
- **Cause.** The spacing began at the echo, which is an announcement. The fetch came later, beside the next push.
- **Fix.** The spacing includes the longest fetch, 10.6 s, and `--max-link-stall`, by default the 30 s after which go-ethereum closes a silent link. A measured bound was rejected, because hidden links are never measured. The test network counts on every connection.
- **Tests.** `TestReleaseWaitsForFetchOfPreviousBurst`, `TestReleaseWaitsForBurstOnStalledLink`, and on real nodes `TestDefaultSpacingKeepsBudgetOnStalledLinks` and the budget assertion of the sweep tests. Both showed 16 without their fix.
- **Rerun.** `budget_exceeded_on_links.py`: a peak of 15 before, 10 after.
- **Cost.** With geth-2 and geth-10, the fetch time took a map of 32 nodes from 293 s to about 1,100 s, and from 6.2 to 8.4 million gas. The stall adds 30 s to each batch: 6 nodes took 1,092 s with 16 receipt layers.
- **Open.** A link that opens while batches are unsettled, as after a node restart, fetches them all in one second; go-ethereum enforces no limit. Expected to fail: `TestKnownBugNewLinkFetchesAllPendingBatches` (geth/cmd/gossipmap-geth). The bound needs at most one budget of pending messages, and so each batch settled before the next. A later batch checks each absence horizon, and earlier releases reveal full pools, so both defenses against false absences would have to be replaced. Keeping the horizons means two pending batches of half the budget, and a settlement before each release. By estimate, not measured, that takes a map of 32 nodes from 80 minutes to over 3 hours.
- **Attempt.** Settling each batch once its checks have ended was built, and dropped. A batch stays pending through its 45 s receipt horizon and the 10 s of its transfers, by when the next is
  released, so up to two full batches remain, and more while no block is produced. A prober cannot slow the fetch instead: nodes exchange their pools right after their own handshake, and either can be hidden.
- **Second attempt.** A prototype settled each batch once two later ones were released, and swept with a budget of 4, so that three pending batches fit the network's 10.
  It ran once on 6 real nodes with the default spacing and 16 receipt layers, and was dropped.
  - Two restarts of a hidden node gave peaks of 4 and 5. A third, after the node at `--rpc-url` had stalled for 140 s, gave 13. Each release would also have to wait for the settlement, so an outage of that node would stop the sweep.
  - Batches had one layer, rarely two. The map of 5 listed nodes was unfinished when the run was stopped after 24 minutes and 30 batches. By estimate, the 570 layers of a 32-node map would take about 7 hours, which exceeds the window of 6.
  - Settled releases leave the pools, so the prototype had to turn off the detection of full pools by lost releases.
