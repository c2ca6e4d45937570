# Staging after a prober has failed

## Problem

`faults` should take at most 1.3 times a clean sweep. Simulated at full size, it took 142 s on average over 12 seeds (133 to 160), against 106 s.
A log of what each late release was waiting for showed:

| Wait | Cost |
|---|---|
| A witness repeats a failed prober's staging with the credits that are left | 1.5 to 4 s for each fault |
| Peers that lost two probers within 34 s have 4 credits | Batches of 3 layers for about 12 s |
| A partitioned region is dialed and staged from afar | 4 to 12 s, of which up to 6 s for the last few peers |
| Its credits return after a second plus a round trip of up to 0.7 s | About half the layers a second for 30 s |
| A new leader | About 3 s |

## Options

All are simulated. None was kept; [the patch](staging-takeover.patch) has the combination.

| `faults`, 12 seeds | Mean, s | Worst, s |
|---|---|---|
| Unchanged | 142.0 | 160.0 |
| Three frames while any write is stalled | 145.2 | 160.2 |
| Always three frames (a clean sweep: 111 s against 106) | 147.8 | 172.8 |
| Releasing without the last few peers that have stalled credits | 145.4 | 159.5 |
| A lease of 1.6 s for staging | 141.6 | 159.7 |
| The first, third and fourth of these | 143.4 | 158.3 |

On 3,000 peers, splitting every write of over a third of the credits gained 6 s on the first four seeds, and nothing on ten (102.4 s against 102.2).

## Conclusion

The guess was that the visible stalls add up to the loss, so that shortening one shortens the sweep. They do not. Probably smaller frames lengthen the period,
and an unstaged peer voids its batch's proofs. The seeds differ by more than any option does, because the cost of a fault depends on the writes that it meets.
The largest term, a distant region's credits, follows from the budget: a message counts until a second after its answer.
