# Mismatches with go-ethereum's source

Reading v1.17.10 and v1.17.12 gave six mismatches. Each has a test. Those for the full pool, the delegation and the promotion were also run without the fix, and failed.

## Versions and the status

The prober offered only `eth/69`, and read the node's status first so that it could copy the fork ID. A client that waits for the dialer's status
would never connect. To send first, the prober needs a fork ID of its own.

| Option | Assessment |
|---|---|
| The ID at the current time, from the genesis file | Rejected by a node that has passed any fork that the file lacks |
| The ID of the genesis block | Chosen. Nodes accept it as that of a syncing peer if its next fork is right, so only the first fork must be in the file |
| After a refusal, one learned ID for all nodes | One odd node would make all others refuse the prober, and each refusal costs 30 s outside a LAN |
| After a refusal, the node's own ID, kept by address | Chosen. It costs one more connection to each node, and only with an outdated file |

`eth/70` changes the response for receipts, `eth/71` adds access lists and `eth/72` adds a mask to announcements. Requests for cells
get no answer: the prober announces no blob transaction. Received transactions are now only hashed, which also accepts unknown types.

## Gas

Under Amsterdam the data of a delayable release costs 64 gas a byte: 277,144 in all, against 61,960 reserved.

| Option | Assessment |
|---|---|
| Compute it from the genesis file | The coordinator has none, and the file can lack a fork |
| Reserve the fixed gas limit of 400,000 | A bound, but 64 layers reserve 24 million of the default 60 million on chains that need 2.6 million |
| Reserve the node's estimate, and keep the limit | No bound if a fork activates during the sweep |
| Make the node's estimate both the limit and the reserve | Chosen. After such a fork pools reject the release, which costs the sweep and no gas |

Transfers keep their limit of 21,000, by which clusters recognize each other's batches. Under Amsterdam they use less, so `cost` is an upper bound.

The generated genesis now ends at Osaka. The earlier one had `bogotaTime`, which v1.17.10 ignores. v1.17.12 computes the same hash for it, but cannot build a block on it.

## A full pool

`eth_sendRawTransaction` returns no error for a rejection that go-ethereum considers temporary. So the settlement never tried its higher fee caps, and
timed out after 2 minutes. The wallet now looks the transfer up. It does that only for a repetition: a gateway can also lose a transfer, and a
release whose fee cap rises for that reason can be mined with its markers. The tip does not rise, because a pool admits a transaction that beats its worst in either price.

## The skipped promotion

v1.17.10 forgets the pending nonces at each block, and promotes before it has restored them. A transaction that arrives at that moment behind a pending one
stays queued until its account gets another. v1.17.12 restores them first. `TestPromotionDuringBlockImportIsNotSkipped` failed in 10 of 10 runs of 200 rounds on v1.17.10.
A first version that alternated additions and resets never failed, because the pool merges them only while it is busy.

The product has no workaround. By reasoning, today's batches need none: a release has the account's first nonce, and promotes all versions with it.
[Cut layers](go-ethereum-cut-layers.md) do need one on such nodes.
