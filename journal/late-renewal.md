# Late renewal

Figures are simulated.

## Problem

A member that vanishes may still relay, so it voids the proofs near it while its channel can be alive there. Each batch on the
channel refreshes it at that member, so this lasted until the channel was replaced: 30 s for a new one, and 63 s for its expiry.
`crawled-directory` took 210 and 298 s (seeds 1 and 2).

## Options

| Option | Outcome |
|---|---|
| Renew at a third of the expiry, and rest one channel | The former design. A member that vanishes just after a renewal stays for 60 to 80 s. |
| Renew just before the expiry, and rotate | Kept: 107 and 102 s on the same seeds, with no other change. |
| Let the next batch's staging be the renewal | Rejected on paper: it saves one message, and needs a plan 5 s before its release. |
| Use each peer's own measured expiry | Not built. Where expiries differ, a vanished member stays for their difference. |

## Decisions

- **Membership is a function of recorded writes.** A channel keeps the end of its last relay and a list of renewals, each with its
  period and its peers. The members at any time follow from those, and each exclusive batch carries the same facts for the verifier.
  An event for each renewal would have needed a second save before each grant. A time for each peer and channel would not have survived a leader change.
- **A clock that stops.** Idle times are readings of a clock that continues from its last saved value. Renewals are scheduled on cluster time
  instead, because an understated age would let the channel expire. A wrong cluster time then costs channels, never a proof.
- **Outages.** Late renewal alone loses the channels that are due during an outage, and all of them if they are close together. So two
  channels are always younger than a third of the expiry. One would not do: a leader change abandons the staged batch, which ends its channel.
- **No cost without churn.** Until a peer vanishes or joins, a due channel is dropped if four others are renewed.

## What went wrong

- A new leader asks every peer about each unfinished batch, and the answers looked like new echoes. That restarted the wait of every recent
  channel. Only a first spread, or a write to a peer that has not confirmed, now moves the end of a relay.
- A channel in continuous use never lost members that lacked its first sequence. They staged until their limit of 64 messages, which
  tripped the circuit breaker in 1.5% of the sweeps of a stress campaign.
- `TestVanishedPeerStaysAMemberUntilItsChannelHasRested` required membership 35 s after a disconnection, which a late renewal rightly ends.
  Its replacement requires membership in every second of a whole expiry after a batch.
- Calibration polls 256 peers, and needs two to lower the shortest expiry. The former renewal at a third of the expiry had covered the others. With late renewal, 12 of 111 maps of
  an audit lost all links of a few peers. Those peers now show at a timely renewal and get early ones. Lowering the expiry for all peers would have ended the rotation for the sake of one.
- We stopped renewing members that turned out to be silent. They lost the channel unnoticed and tripped the circuit breaker in 5 of 300 stress runs.
