# Rechecked stars as second proofs

All figures are simulated, on 8-core machines.

## Problem

A strict second proof costs a hub one layer for each link. A [plain star is unsound](proof-rules.md) as a second proof, because a new
link between two holders makes a closed link pass. So the sink must be shown absent with each other holder again, in a batch that is
released after the star's check. [timed-planning.md](timed-planning.md) has the time that this saves.

The recheck is read from the [stored verdicts](absence-horizons.md). The pair table serves only as the planner's work list, so asking
for a recheck changes no conclusion, and a recheck that is left over makes no absent pair undecided.

## Comparison with strict proofs

600 peers, 4,000 links and hubs of up to 400, at 120 times the usual churn:

    gossiplab simulate demo --set network.peers=600 --set network.links=4000 --set network.churn.links_per_hour=6 \
      --set 'network.topology={model: power_law, exponent: 2.1, max_degree: 400}' --max-false-links 100000 \
      --verify --seed 98001 --seeds 320 [--coordinator-flag=--strict-proofs]

| Order of the second proofs | Seeds | Stars: false links / maps | Strict |
|---|---|---|---|
| Stars first, strict proofs last | 91001-91300 | 1,133 / 290 | 778 / 287 |
| Oldest first proof first | 91001-91064 | 102 / 63 | 113 / 63 |
| The same, weighted by the lower degree | 91001-91064 | 109 / 63 | 122 / 62 |
| The same, and no star between two hubs | 91001-91064 | 123 / 63 | |
| **Oldest first proof first, on new seeds** | 98001-98320 | **602 / 308** | **596 / 309** |

The last row is 1.95 against 1.93 a map, a difference of 1% with a standard error of about 6%. Stars ended these sweeps in a median
of 166 s, against 177 s. The pacing also became faster after the first row, so compare only within a row. The other 3-4% of the sweeps
were refused, because at this churn a peer's reopened links can look like a relay in exclusive batches. With about two expected false
links each, maps like these are refused by default.

Wrong guess: the first row seemed to show a gap in the rule. But all 12 false links of three maps had existed at both of their proofs,
and ten had a strict second proof. They had [reopened](reopened-links.md). The star policy had discarded the order that keeps a link's
two proofs close together.

## Using every hit

A star used to need all holders pairwise absent, and only the earliest holder became a candidate. The soundness argument needs only the
sink's own pairs, and `verify` had never asked for more. A later holder now becomes a candidate if the known degrees make a link to an
earlier holder at most four times as likely as one to the source. The gain of these two changes was not measured by itself.
