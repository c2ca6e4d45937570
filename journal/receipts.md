# Hidden nodes on go-ethereum

With one to four of 24 nodes left out of the directory, none of 12 sweeps gave a right map. Six were refused, and six published
false links that verified, with `expected_false_links` 0. Exclusive channels need expiry, and a pending transaction never expires.

## Options

| Option | Result |
|---|---|
| Repeat marker probes | A relay with two links passes all of them |
| Hop timing with transactions above 4 KiB, which wait 400 ms at each hop | In a prototype it proved one hop for two thirds of the links, and for few under load |
| Receipts, with one batch for each node as the only origin | No false link in 18 prototype maps of at most 30 nodes, but the batches grow with the nodes |
| Receipts, in one layer of each ordinary batch, with origins that are not candidates of each other | Chosen. About 40 batches. Their other layers give delay samples |
| Hold back one end until the other's version has filled all relays | Would be a proof. Not built: whatever fills a relay also fills the end's nonce gap, and stalling that end's fetch lasts only 5 s |

An explicit positive control, a version sent only to be rejected, would be one more marked message in the budget of each batch. It
would change no link: a node without the cache shows no receipt, so its links are undecided anyway. The control that protects against
false links is the random hash, and each query has one.

## The share of origins

The first guess was 20%, which needs 16 layers. A model of push and announcement showed no false link with up to two thirds of the
nodes hidden at random. Parallel relays with a slow link at opposite ends did pass: the release goes round through other nodes, and the far
end fills its relay first. Simulated, 200 maps with three such pairs each:

| Origins | Leads of each end | Layers at 100 ms | False links at 100, 300, 700 ms |
|---|---|---|---|
| 40% | 4 | 22 | 0, 0, 129 |
| 20% | 2 | 18 | 0, 2, 121 |
| 20% | 4 | 23 | 0, 0, 104 |
| 10% | 2 | 21 | 1, 0, 60 |
| 5% | 2 | 40 | 0, 0, 12 |

More leads hardly help, and fewer origins do. 5% was chosen, at the price of about 24 more batches, or a minute. The case of 700 ms
is not solved, and the estimate is three times too low there. On real nodes, three sweeps with 6, 6 and 14 such pairs, of 50 to 700 ms,
had no false link. The three estimates were 0.010 to 0.025.

With 50 of 150 nodes hidden, about 1,100 pairs were open candidates at the end, of which about 410 were links. Receipts rejected all others.

## Delay bounds

Five sweeps of 100 listed nodes, each on its own 8-core machine, were replayed from their evidence. They have 2,588 links, 159 of them above 400 ms.

| Rule | Missed bounds: all, slow | Median error of slow links |
|---|---|---|
| The shortest transit, as published | 34, 12 | 519-564 ms |
| A slow push is recognized by its announcement; ambiguous bounds span both; 5 ms more margin | 24, 10 | 1-6 ms |
| Negative transits are dropped, and other delays that explain as many transits are covered | 6, 3 | 1-4 ms |

The expectation that hidden nodes would disturb only a few samples was wrong for slow links: two pushes through a hidden node often
beat them, and 9 of 48 were missed with 50 hidden nodes. Accepting every slow push that ties with the best explanation raised the median
half-width of a synthetic sweep from 55 to 270 ms, so it must now explain more.

The rule was chosen on those five sweeps. Twelve further ones on new seeds had no false link, every link, and a delay coverage of at least
99.4%; with 50 hidden nodes their median error was 10 to 35 ms. The twelve in the manual followed a change of the settlement.
