# The connector for cut layers

[The experiments](go-ethereum-cut-layers.md) left three decisions: how a round is kept out of a pool that holds the previous one, how it is settled, and how a timed request becomes a sample.

## At most 9 pending messages

| Option | Assessment |
|---|---|
| A funding chain: each settlement moves the balance to the next round's accounts | The prototype's. A pool accepts that transfer only after the other two have replaced their nonces, so a settlement has two steps. A new leader must find the funds, a new account costs more gas under Amsterdam, and the unspent fee cap stays behind and pays for messages without a value. Not built |
| The same accounts, with values of 0 and 60% | A node that has missed the settlement and its block holds 18 messages |
| The same accounts, with values of 35% and 55% in both roles | Chosen. A layer spends 90%, so the next class is an overdraft until the layer is replaced. No funds move, and a settlement takes one block |

A first idea gave every message over a quarter of the balance, so that no four fit. Then the delayed class and the origins' release are at most 96% together, and do not conflict.
`TestPoolWithPreviousRoundRejectsNextOne` has the bound. It does not hold for a backlog in a congested link (geth-33): what a node has sent is no longer in its pool.
Making all messages too large to be pushed would not help, because one delayed answer of 9 and the next can still share a second.

## The settlement

All messages now have the lowest price, so no order of replacements lets a block include one. That removed the two waits of 10 s, the release of staged batches, the fee history, and geth-22.
The highest nonce goes first, so the batches that an earlier release has left are replaced before their gap closes. The first fee cap is a share of the balance, which had to cover those batches' prices.

A restored cluster has no record of the last round, and first settled only the nonces that its node showed as pending. A delayed node shows only the class, so the origins kept the other two.
If the next sweep drew that account, its versions were relayed at once, all 6 nodes failed calibration, and the sweep was refused: 1 of 4 runs of `TestRestoredClusterRepeatsNoNonce`.
The next settlement was wrongly expected to heal that. An unrecorded pending transaction now stands for a whole layer.

## Samples

Real nodes of mean degree 30, three layers, on 3 cores of a machine with a load average of 130.

| Estimator | 60 nodes: coverage, median error | 200 nodes |
|---|---|---|
| Median, with the three middle samples and 5 ms | 99.9%, 4.1 ms | 79.8%, 14.6 ms |
| Second lowest, with the two lowest and 10 ms | 99.9%, 3.5 ms | 96.2%, 7.0 ms |

Up to 68% of a layer's samples were too high, and at most 0.5% too low. Two further faults showed only in whole sweeps:

- **Lag in the prober's round trip.** With 14 test networks on 3 cores, maps of 8 links had a coverage of 38 to 75% and errors in both directions: four pings after the layer had all lagged.
  The round trip is now the shortest of the last 64 queries, and a range includes the lag of a ping before and after its sample. The tests' traffic was lowered and the estimator changed at the same time, so the gains are not separate.
- **A busy neighbor.** A link of 280 ms was published as 1.9 ms, with an upper bound of 14 ms, in 2 of 6 maps of the same network. The node had an open request at the neighbor in two layers, and so asked the prober at once.
  The experiment's filter of 2 ms missed that, and would also have dropped every link of a LAN. Now the prober announces each hash a second time, and the sample counts only if the node then waits its 0.5 s.
  That costs 0.4% of the samples, and the next 6 maps of that network covered every link.

At first every request with the control hash was discarded. One link of 232 ms in 806 then had no sample in any layer. Under a lag of 200 ms, 510 of about 2,500 links had under 3 samples,
and a map of 200 nodes put 49 links of 93 to 288 ms into `uncertain_links`, for a recall of 98.0%. The fetcher ignores a repeated hash only while it is on the wait list, and otherwise moves it
to the end of its request. So the prober lists each hash before and after the control hash, and the order of the request tells the two cases apart.

## Wrong guesses in the tests

- A new connection's announcement of the pool can arrive inside the handshake, which skipped it. A test failed once in three runs.
- A mock that pushed the large class at once, with a link to every node, left 2 of 8 links proved, probably because all nodes took the class of the first. The mock now announces large transactions.
- The coordinators' connections crossed proxies in the process of the nodes. With 220 nodes it paused for seconds at each release, and the leader lost its quorum in every round. They now connect directly.

## The time of `make check-geth`

The sweeps take 391 and 403 s side by side on 3 shared cores (two runs), against 1,510 s. Each waits 85 s for other clusters, and a round takes about 50 s.
