# The verifier as a gate

## Problem

`verify` accepted false links that inference rejected, because two fixes had reached only inference. It read a batch's members from
the batch. It could not become stricter either, since old maps must stay verifiable. It needed the snapshot before the first event,
so the leader could not run it during a sweep.

## Design

`Apply` reduces each result to holders, echoes, unaccounted peers and one 16-bit role for each peer and layer. The check at the end
reads only those, on all cores. A snapshot states its `proof_rules_version`. Each test of a new rule also asserts that version 1 accepts the same
events, which shows that the test would have failed before.

Version 2 has one rule for time that covers inference's runs and reopened pairs: an absence counts for a batch only if no pass of the pair contradicts it.

## Absences

| Option | Result |
|---|---|
| A second table of all pairs, updated with each batch | Not built: 1.25 GB more at 100,000 peers, while inference's table is at its peak |
| No table; at the end, blocks of 512 peers against all layers | 6.9 CPU-seconds at 50,000 peers, growing with the square |
| The same, with links and undecided pairs marked first, and rows dropped once complete | Chosen. Most rows are complete when discovery ends. Its gain was not timed separately. |

## Carriers

The first version searched from the sink whenever any carrier was adjacent to either end. With an eighth of the peers partitioned it walked their giant component for
each proof: 18-23 CPU-seconds on `living`. Caching each carrier's partners did not help. A path needs a carrier at both ends, so that is tested first.

Checking the links of `mainnet` takes 8 CPU-seconds, about one second on 8 cores. Applying all events of `living` takes 1 s, beside inference.

## What a rejection does

Refusing the sweep for one link would discard a whole map over a difference between two implementations. Withholding silently
would hide a defect. The link is therefore withheld, and the map is degraded with the reason. A wrong absence or count cannot be repaired that way, and refuses the sweep.

No link was rejected in 94 simulated maps of 600 peers with 200% link churn, 90% peer churn and delisting an hour, a partition and a leader kill.
Four of those maps had a link that closed before the instant and reopened before its second proof. No event shows that, so no verifier can reject it.

An audit saw one rejection in 12,703 maps, and the defect was in inference. A keeper made a pair pass and fail in turn. Inference ignored its third run of passes, and used its
old absence for a star. 4b09b15 fixed that, except that a retracted absence at either end made inference forget those passes again. It now keeps them.

## Addresses

The evidence digest covers stored bytes, and a new leader needs the addresses. An event record therefore stores the roster change twice:
without addresses inside the digest, and with them outside it.

## A link that opens unseen

One real map of 600 peers had a false link that the verifier accepted. Its first proof was a star, two of whose holders had become linked 13 s earlier, after their absence.
The sweep found that link 6 s after the star, but still used the absence for it. The false pair then really opened after the instant, so its second proof was right.
Inference now dates a new link from its pair's last absence. The verifier's rules of version 2 are unchanged, and still accept such a star. If the sweep never finds the new link, the star stands.
