# Cut layers on go-ethereum: experiments, and what the leader needs

These experiments preceded [the connector](go-ethereum-connector.md), which replaced their tests. A layer uses three nonces of one account, all at `--min-tip`:

| Nonce | Origin | Delayed node |
|---|---|---|
| 0, class | 0 wei | 60% of the balance |
| 1, release | 60% of the balance, which delayed nodes reject as an overdraft | 0 wei, sent after the lead |
| 2, version | One for each listed node | One for each listed node |

Hidden nodes take an origin's version during the lead, so a delayed node's version at an origin proves a link.

## Delays

| Option | Assessment |
|---|---|
| Marker probes of the proved links | Median errors of 1 to 33 ms in earlier maps, but a layer measures one link of each sink. With at most 9 pending transactions, degree 30 needs 5 rounds or more for one sample a link, and only 18% of samples are pushes. Reasoned, not run |
| Timed receipt queries | A hash can be asked once in 0.5 s, so a sample has that width, and it is a push or three crossings and a wait. The query also starts the node's wait for that hash, and so changes what it measures. Reasoned, not run |
| The fetcher's fallback | Measures the round trip of every link, from both ends, in one layer of 2 transactions. Recommended |

When a peer answers a request with nothing, go-ethereum at once asks another peer that has announced the hash. A **fallback layer** uses that:

1. At 0 s the prober announces to each node the versions of its proved neighbors, with a small size so that one request names them all. It holds that request.
2. At 0.8 s each node gets its own version, which is over 4 KiB. It announces it, and its neighbors note it as another source.
3. At 1.6 s each node gets one common replacement, so no node has a version any more.
4. Between 3 and 5 s the prober answers with nothing, and announces the versions again. The node asks each neighbor, gets nothing, and asks the prober.

The time from the answer to that request, less the prober's round trip, is the link's round trip. No version crosses a link, and the replacement crosses it at most once.
A node has one open request for each peer, so a request that follows the previous one within the prober's round trip gives a range.

    go -C geth test ./devp2p -v -run FetchFallback -fallback-nodes 60 -fallback-seed 4401

Real nodes of mean degree 30 on 3 cores, with a tenth as many hidden ones, blocks, and probers behind their delay. Every link got a sample in the first layer. The figures are after one layer and after two:

| Listed nodes | Seed | Transfers a second | Links | Median error, ms | 95th percentile, ms | Coverage | Median half-width, ms |
|---|---|---|---|---|---|---|---|
| 60, on cores shared with other work | 4401 | 2 | 807 | 4.2, 6.6 | 17, 26 | 96.4%, 98.3% | 22, 24 |
| 60 | 4402 | 10 | 811 | 3.6, 3.3 | 13, 12 | 100%, 100% | 20, 20 |
| 200 | 4403 | 1 | 2,657 | 5.5, 5.0 | 60, 27 | 81.5%, 97.3% | 27, 23 |
| 200 | 4404 | 1 | 2,675 | 4.3, 4.2 | 23, 24 | 92.7%, 96.3% | 23, 22 |

Four layers gave no more: coverage was 94.3%, 100%, 95.9% and 96.0%. The lag of nodes that share cores enters the samples, and 1,000 nodes were not tried.

The estimate is the median of the samples' midpoints, and the bounds are those of the three middle samples, widened by 5 ms. Neither was tuned. The product must add:

- **A control hash** in the second announcement. If the neighbor has not announced its version, the request comes after the normal wait of 400 to 500 ms, and looks like a delay of 200 to 250 ms.
  A request that also names the control hash is no sample, unless the neighbor's echo was seen in time and the other samples agree.
- **Outliers.** A node that has an open request at the neighbor asks the prober first, which looks like no delay. A hidden node that announces a version adds its own round trip.
- **A limit.** The held request times out after 5 s, so a link slower than about 2 s needs its node's answer to come last.

## Other clients

These rules are from stored versions of each client's source. No such client was run.

| Client | Rule | As a listed node |
|---|---|---|
| reth | Rejects a fee cap below 7 wei, and parks one below the base fee | Relays nothing: `unknown` |
| Erigon | Has the same subpools as reth, and announces on promotion | Probably relays nothing |
| Besu | Rejects a fee cap below its minimum gas price, and broadcasts what it adds | Rejects the layer, or fails the staging test |
| Nethermind | Accepts a nonce gap only while its pool is not full | Cannot stage in a full pool |

`TestOnlyRelayThatLosesOriginVersionFakesProof` gives a relay the delayed class, then an origin's three transactions, then the delayed node's release and version.

| Relay | Takes the delayed node's version |
|---|---|
| go-ethereum | No: it has queued the origin's version behind the rejected release |
| Mock that relays behind a gap | No |
| Mock with a minimum fee cap | No |
| Mock that rejects a gap, as a full Nethermind pool does | **Yes** |
| Mock that replaces at an equal price | **Yes** |

So the proof needs only one rule of a relay: if it accepts the delayed node's version, it has accepted and kept the origin's. When it relays does not matter.
A gap-rejecting relay with the delayed class carries one direction, and any ordinary hidden neighbor carries the other. A false link still needs both directions in every layer,
so keep the rule that one missing receipt rejects a pair, and require proofs with each end as the origin. Count the rest like the hidden nodes that gain a link.
If hidden nodes get the origins' class first, the gap never occurs. Sending that class earlier, while the delayed nodes' requests for it are held, would do that (not tested).

## The funding chain

`TestFundingTransferMustFollowOtherReplacements` shows two orders that matter:

- A pool rejects the transfer of the whole balance until the class and the release are replaced. Gossip can reorder the three, and a node does not
  ask for a rejected transaction again unless it is announced again. So send the funding transfer after the other two have spread, or are mined.
- A node rejects the next layer until it has imported the block with that transfer. That is what bounds the marked transactions in a pool: the same block removes the previous layer.
  The leader must repeat a write that a node does not hold, and not count it as a failure at once.

The transfer creates an account, which under Amsterdam needs more than 21,000 gas. Take its limit from `eth_estimateGas`, or fund accounts that exist.

## What the leader needs from the connector

| Need | Today | Change |
|---|---|---|
| Sign a class, a release and a version for a role | `Signer` knows releases and ranked versions, and no value | Ranks for the four fixed transactions. `Parameters` gets the balance of each account, or one value for all |
| New accounts in each round | `ConfigureSweep` once | Parameters for each round, saved before its first write |
| Keep the other class away | `DelayRelease` holds one hash | Several hashes in one announcement: a node has one open request for each connection |
| Know that the class is pending | `Has` shows queued transactions too | The echo of the class. The overdraft rule counts only pending transactions, so no origin may be released before all delayed nodes have echoed |
| The skipped promotion of v1.17.10 | Nothing | If a version has no echo 10 s after its release, send that node a far nonce of the account. It is a marked message |
| All pairs | `QueryReceipts` takes any list | A node tracks 4,096 announced hashes of a peer, so split longer lists. Each prober must sign all versions. The result is a bit set. Receipts expire after 5 minutes, and at a restart |
| Settle between rounds | `FinishSweep` only, with waits for other clusters | A call that settles given accounts into the next ones, returns once that is mined, and can be repeated by a new leader |
| Delays | Marker echoes | One call for a fallback layer, which returns a range for each neighbor |
| Other clusters | `batchFilter` looks for a release and a ranked version of no value | It must recognize a class. `QuietTime` must exceed a round |
| A restarted node | Loses its version, so its query fails | It fetches a neighbor's version and class, and is then a hidden relay for that round |
