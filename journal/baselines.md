# Keepers that join

Figures are simulated. This follows [canaries](canaries.md).

## Problem

A reused channel does not exclude a keeper that joins between its fill and its second seed. Sweeps with keepers and peer churn
were refused after 15 minutes, 363 times in an audit, and those that published could have a false link.

## Options

The runs are generated networks of 120 to 480 peers, with 10 or 20% hidden, of which half or all are keepers, up to 100% peer churn an hour, and faults.

| Option | Outcome |
|---|---|
| Canaries on reused channels | The former design. They detect, but cannot tell which links are false. Removed. |
| First proofs on channels from before the fills, second proofs on reused ones | Rejected on paper: a third kind of batch in inference and verification, for the same guarantee as the next row. |
| Publish only pairs that were not absent before the fills | 8 false links in 113 maps, which stated about 2.4 |
| The same, with the risk estimated from pairs at distance two and assigned by new links and changed delays | 7 wrong maps of 148, which stated 3.9. 58 missed the recall target. |
| A second baseline where the risk is not negligible (kept) | No wrong map of 50, which stated 0.6. 6 missed the recall target. Those sweeps take about 28 minutes. |

## Wrong guesses

- We expected two relays between one pair to be rare. But the false links that survive are those between a relay's two nearest neighbors, which share a region,
  and on a clustered network a replacement takes over most neighbors of the peer that it replaces. One pair of 40 peers had five relays.
- The two paths then have similar delays, so a changed delay orders the links but excludes little.
- The planner's timing, with errors of up to 9 ms, was too coarse for that comparison. It uses the published estimates where the baseline has them.
- A joined keeper gets an open batch up to 50 ms sooner than an exclusive one. That caused drops in 4 of 40 sweeps until such a batch waited 250 ms more.
- We bounded the risk by the number of new links that were proved. A joined keeper often left none, because its other pairs were absent or linked already.
- The recall of stable links loses nothing by construction, but 28 minutes of churn are undecided. Most maps with peer churn are therefore `degraded`.

## Decisions

- A baseline ends with the event of an alarm, which already restarts inference and verification. Its time repeats that of the real alarm, so the retention is not renewed.
- A baseline allows undecided pairs, so an unfinished one costs risk and no recall.
- An alarm at the end of a sweep could be followed by results that had waited unsaved. They are now discarded.
