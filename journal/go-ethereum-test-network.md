# A test network of 1,100 go-ethereum nodes, and the time of its tests

Each link crossed a TCP proxy, which costs five descriptors, so 16,500 links were out of reach. No link could close, and the truth had no lifetimes.

## Links

| Option | Assessment |
|---|---|
| `net.Pipe` with a goroutine that delays | Two more goroutines and buffers for each link |
| go-ethereum's dialer with an in-memory `NodeDialer` | Its static peers are never dropped and are dialed again only after 35 s, and other peers come from discovery |
| `Server.SetupConn` on a delayed queue | Chosen. It takes the flags of a dialed or an inbound connection, so the node treats the link like any other |

The dropper acts only on a node whose slots are full. Real nodes fill their dial slots, so each node gets exactly as many as it dials, and inbound slots without a limit.
A replacement copies the listener and the delay of a random initial link, which keeps both distributions but not their relation to regions.

The dropper spares a peer for 10 minutes, on a clock that `testing/synctest` does not replace. So CI closes a link as the dropper does, and only the large test waits for it.

## Size

1,000 listed and 100 hidden nodes, 16,500 links, seed 4411, one run on 3 cores without cgo, with `GOMEMLIMIT=24GiB` and no probers:

    go -C geth test ./testnet -v -timeout 1h -run Large -listed-nodes 1000 -seed 4411 -transfers-per-second 0.25

| Step | Seconds | CPU seconds | Peak memory, GiB |
|---|---|---|---|
| Start the nodes | 10.3 | 29 | 9.0 |
| Open the links | 31.3 | 56 | 9.8 |
| One transaction reaches all nodes | 1.2 | 3.0 | 9.8 |
| All nodes import one block | 0.3 | 1.0 | 9.8 |
| A restart of 5 s, then 9 transactions reach all nodes | 9.7 | 18 | 9.9 |
| Blocks and 0.25 transfers a second | 709 | 842 | 13.9 |

The droppers closed 461 links in the last 2 minutes, against 440 expected, and 16,492 were open at the end. The peak on a link was 10 marked transactions
in a second, which is all that were pending. A transaction costs about 3 CPU seconds, so 10 a second would need 30 cores. In a profile of the small sweeps, signature recovery was 27% of the nodes' time.

## The time of `make check-geth`

Seconds on 3 cores that also compiled, one run each, with all sweeps in parallel:

| Test | 8c0d70b | Now |
|---|---|---|
| Package `wallet` | 88 | 15 to 28 |
| Package `devp2p` | 30 | 32 to 40 |
| `TestDefaultSpacingKeepsBudgetOnStalledLinks` | 442 | 456 |
| The three maps of 6 nodes | 704, 753, 875 | 645, 673, 772 |
| The map of 24 listed and 8 hidden nodes | 1,616 | 1,510 |

The differences between the sweeps are within their variation. **The aim of 12 minutes is missed.** The maps wait for the product, not for the tests:
the large one took 78 batches, and a batch starts every 13 to 20 s, of which 11.6 s keep the budget and 5 s delay a release. A map needs at least 16 receipt layers,
a slow link up to 64, and the exclusion of other clusters and the last check take about 45 s each.

| Option | Assessment |
|---|---|
| A higher budget in the test | No longer tests the default budget, and leaves the receipt layers, of which a batch has one |
| No slow links or parallel relays | They are the subject of the test |
| The large map only in `make test-geth` | 13 minutes, but CI would map no hidden node |
| Virtual time | Coordinators and probers are processes, and the nodes' fetcher reads the real clock |
| [Cut layers](go-ethereum-cut-layers.md) | A prototype took 4 rounds and 434 s. This is the fix |

## The wallet's tests in virtual time

They run a real node inside a `testing/synctest` bubble, with an HTTP transport in memory. Three things needed care:

- The p2p server sleeps for 1 ms with the mutex of its node record, which the eth service needs. A wait for a mutex stops the clock, so the service now starts 2 ms later.
- The goroutine of a filter ends only if the filter expires while its node runs. Each test therefore idles for 11 virtual minutes.
- The goroutines that recover senders are global, so they start before the first bubble.
