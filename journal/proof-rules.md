# Proof rules under churn

All figures are simulated, on an 8-core machine.

## Unaccounted peers

The starting rule voids a layer if any listed peer is unaccounted for. At 15,000 peers and 10% peer churn an hour, a peer
joins every 2.4 s and relays unseen for about 10 s, so every layer would be void.

| Option | Outcome |
|---|---|
| Ignore joiners, since both proofs would have to run through one | Not built: each cited probe must be a proof by itself. |
| Void a proof if one unaccounted peer can be adjacent to both ends | Unsound: two adjacent unaccounted peers can carry a marker. |
| Void it if a path of unaccounted peers is possible | Chosen. The argument is in docs/method.md. |

The chosen rule needs the joiner's pairs, which are decided 10 or more batches later. So holder sets are kept, proofs are
evaluated lazily, and a proof that only waits for such pairs is not requested again. `observatory.yaml` with 10% peer churn
and 2% silent peers took 147 s against 88 s without, with no false link and 99.987% recall (one seed).

Wrong guess: a proof was first called pending if any possible carrier had an undecided pair. Every peer has one with a
departed peer, forever. Small sweeps then waited for the 90 s stall timeout and lost up to 5% of their links. Now only an
undecided pair of two usable peers keeps a proof pending.

Wrong guess: a stale absence was taken to be harmless, because a peer is unaccounted for only briefly. A delisted member stays so for both
proofs. In `crawled-directory`, seed 97002, one gained a link after that pair's absence, and its two neighbors were published as linked: 1 false
link in 16 maps, and `verify` passed. That pair had been shown absent itself, so such pairs now have no proof beside an unaccounted peer.
Afterwards 48 maps of that scenario had no false link, nor had 142 of 300 peers at 20 times the link churn and three times the delisting.

## A star cannot be the second proof

The starting design allows the star on either side of the instant. A seeded test published a false link: 1-53 had a strict
proof and closed, 52-53 opened, and the star from 1 to {52, 53} passed. Every closed link gets a second probe, so this needs
only a new link from its sink to any other holder. The opposite order needs one exact pair to open. The second proof is now
strict. In the planner's model that cost, in batches: random 47 to 46, gnutella 44 to 50, hubs 172 to 194, goerli 245 to 317.

Considered and not built: a timing check on stars (fails under lag), and two stars with disjoint holders (needs control of
the packing).

What remains is a pair that closes and reopens around the instant: 1 false link in 4 sweeps of 400 peers and 8,000 links at
ten times the usual churn. Comparing the two transit times would catch only part of these, because a remote witness shifts a
transit by up to 30 ms. It was [built later](reopened-links.md), as were [rechecked stars](rechecked-stars.md).

## Ending a phase

Link churn always leaves some work, and each retry costs a pipeline drain. Leaving 0.03% of the links over gave 99.97% to
99.99% recall at full size. The instant is also requested as soon as the batches in flight are forecast to finish discovery
(82.4 s to 77.7 s at 4,000 peers), and the request is withdrawn if they do not.

Wrong guess: the stall detector first compared progress with its maximum so far. When a retest requirement fell, a working
sweep looked stalled and ended with 24% recall. It now compares consecutive surveys.

Wrong guess: three consecutive batches with answers and no echo were taken to identify a silent peer. A restart of all probers
loses the echoes of every batch in flight. In one run of the `restart` cluster test there were three, so all 60 peers counted as
silent, and the sweep published none of the 120 links. An answer now counts only if its prober was recording before the release,
and a peer that has ever echoed needs 16 such batches.
