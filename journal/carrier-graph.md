# The cost of unaccounted peers

## Problem

Sweeps of networks with departures stalled with every core of the leader in `infer`. Three things multiplied:

- A void proof was searched again in every survey, from its sink, with a read of the pair table for each step.
- Every joiner and every retracted absence invalidated all cached proofs, so nearly every survey read all links.
- A pair that the planner was asked to test again looked undecided, and each read of it scanned all layers.

The rules about who may have relayed were also spread over `infer` and the engine. They are now in `internal/sweep/carrier`.

## Steps

The figures are CPU-seconds of the link survey in one simulated sweep on 8 cores, from profiles. `living` has a partition of
Asia from 70 s to 100 s, which removes an eighth of the peers. Other parts of the mapper changed between the rows, so the sweeps differ in length.

| Design | `living` | `mainnet` |
|---|---|---|
| Search from the sink, with late renewal and a remembered last carrier | 54 | not profiled |
| Components of the unaccounted peers as bit sets, and targeted invalidation | 108 | 356 |
| The same, scanning only the words of a row that have had a request | 32 | not profiled |
| Requests stored as an exact sparse set; a sink's layers scanned before a source's | not profiled | 51 |

The second row was a wrong guess. The search had gone, but building a component read each carrier's whole row, and every carrier
with a single request paid a scan of all layers for it. On `mainnet`, 135 s went to requested pairs and 142 s to confirming stars.
Neither was the carrier search, which the stalls had pointed to. Building all graphs now takes 3 s there.

## Invalidation

A proof can have relied on a peer's absence only if that peer was its source, held its marker, or was unaccounted for in its layer. Each
batch lists its pairs, and each peer the sources of the stars that it was in. A joiner touches only open batches of the last 7 s.

`TestEveryLostProofIsReportedAsAChange` compares every status with a replay. It fails if either the stars or the carriers are left out.

## Rejected

| Option | Reason |
|---|---|
| Hashing components into one 64-bit mask for each peer | Constant time, but a conclusion would depend on the numbering, and so on when it was first asked for |
| The earlier limit of 32 carriers in a search | It voided proofs that were valid, and is no longer needed |
| A full bit set of requests for each peer | Control probes give nearly every peer one request: 1.25 GB at 100,000 peers |

The share of undecided pairs that makes a departed peer count as hidden used to include dead entries. With over an eighth of the directory dead, no
departed peer was ever accounted for in an open batch. It now counts peers only.
