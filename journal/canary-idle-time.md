# Idle times, and more canaries

Figures are simulated. This follows [canaries](canaries.md).

## Problem

- A canary could be injected up to 13 s after the first exclusive batch's channel had expired. Keepers with an expiry of 65 s carried the proofs and had lost the canaries: 11 and 28 false links.
- A later canary was discarded. New seeds cost 75 s, which made `faults` take 1.77 times the clean time in one real run.
- Of 85 seeds of `hidden-no-expiry` whose keeper has three links, 27 gave a wrong map.

## Idle times

The condition is that each second proof's channel was once idle for at least as long as the canaries.

| Option | Outcome |
|---|---|
| A shorter deadline | Rejected on paper: every delay of a second would cost new seeds. |
| Spare canaries from the channels of open batches | Rejected on paper: those are 3.5 s apart, so each would need a burst of its own. |
| No exclusive batch before the canaries | Rejected on paper: networks with hubs and hidden peers need exclusive batches before their map allows canaries. |
| Record both times. Wait where that is cheap, and commit a new instant otherwise | Kept. A late canary ages together with the channels, so most outages cost nothing more. |

- Canaries need no reserve for slow links, because a version takes the same link as its seed. They are due 1.1 s or more before a channel of the same age.
- We first made all exclusive batches wait 6 s for canaries that were still to come. That kept vanished members 4 s longer on a scaled `mainnet`. Now only second proofs wait, for 3.5 s.
- Only the first group sets the time. With all groups, each slow burst at a low budget could have cost an instant.
- A batch that was released while the instant was saved escaped the wait, and cost `hidden-majority` a new instant.
- A burst during an outage of all probers used to count as injected.

## Bursts

| Change | Gain by itself |
|---|---|
| No batch is planned across a burst, in place of a reserve in its plan | Less code, and a burst within one turn of its due time |
| The first burst waits for room, and leaves out up to two canaries | A second burst for those had cost 2.4 s on `observatory`, and then a new instant |
| A new leader takes over the leaks | Two leader changes had cost 13 and 7 s of bursts on `living` with faults |
| A source gets as many versions as it has credits | A few peers with stalled writes had split one group into two or three bursts, of up to 8 s each |
| The next release waits for the measured tail | A keeper hears only sources, and relayed a burst 1.1 s late into the next window. That caused the drops of `keep-950036`. On all networks the wait took `clustered` to over 200 s, so only those with many low degrees have it (144 s). The mean degree was the wrong test: power laws had drops. |
| Joiners are not awaited for the expiry, and the second seeds come below 70% undecided pairs | On a scaled `hidden-majority`, the expiry is known at 61 s instead of 69 s, and the canaries pass at 125 s instead of 140 s |

## Keepers with few links

The table has the share of relays without a source and a sink among their neighbors, on 600 peers of mean degree 8, if each always copies one peer.

| Members | 8 canaries; 3, 4 links | 16 | 32 |
|---|---|---|---|
| As many pairs as possible | 51, 17% | 25, 3% | 12, 0.5% |
| Later groups target uncovered pairs at distance two | 52, 20% | 22, 2.5% | 4.5, 0% |
| The same, with the sinks of the best gain ratio first (kept) | 48, 17% | 19, 0.8% | 2.2, 0% |

Targeting costs the square of the degree, not its cube as we had thought. But coverage was not the main cause of the wrong maps:

| Version | Wrong maps of 85 with three links |
|---|---|
| 1cbd5af | 27 |
| Up to 32 targeted canaries, and an alarm if a leak recurs although its pair then passes | 16 |
| A pair that has failed before must pass six retests | 16, on partly other seeds |
| An alarm if one peer's pairs change three times | 9, and 14 on a later commit. Ordinary relays raised it on a network with 85% hidden peers. Removed. |
| More probes of a triangle with a failed pair, and a second test after a second failure | 18 |
| The same for a pair that has opened, and all four groups once the first is not enough | 8 |
| The same for a pair with two triangles (kept) | 9. With four links, 1 of 100 instead of 3 |

Each figure varies by about 4 with any change of timing.

A keeper with three similar delays copies a different neighbor in each batch, even with the same origins. All three of its pairs are then candidates, which no canary
can test, and a retest passes two times in three. Giving the retests the origins of the discovery changed nothing, because exclusive batches have them already.

A pair that has failed twice is never a candidate again, so its retests showed neither a link nor an absence, and its leak timed out. It now counts as absent.

A keeper with two links copies one end and so passes every probe: no pair is ever intermittent. Seeds 5015, 5024 and 5038 have one, so those 100 seeds give 3 or 4 wrong maps.

We wanted further seeds only on sparse networks, but the mean degree is not known until about 20 s, and seeds at 25 s cost 12 s. The rule is now the peer count.
On 600 peers of mean degree 8, the median of 20 sweeps rose from 75 to 80 s.

## What else faults cost

Before the changes to credits and clock tests, on 4,000 peers, six seeds of `faults` took 102 to 132 s, against 83 and 85 s without faults.

- 5 to 13 peers whose two probers have both stalled keep 4 credits, which limits all batches to 3 layers for 32 s.
- Each change of the shards repeats the clock test, so that 14 to 18 batches take 1.6 to 1.9 s instead of 1.1 s.
- The first staging after a failure takes 3 to 12 s. Releasing without the last few peers after 2.5 s was no gain: 125 s on average against 117 s.
