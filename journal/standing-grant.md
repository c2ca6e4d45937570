# The standing grant

**Problem.** Only a leader renewed channels. An outage of the coordinators of about 50 s lost the control channels, and cost a whole new wait ([sweep-37](bug-sweep-37.md)).
A sweep without probers was refused after 60 s. Figures are simulated, on `living` with 1,000 peers and 8,000 links, and from single seeds unless stated.

| Outage of all coordinators | Seed | Without it | Before | First grant | Now |
|---|---|---|---|---|---|
| 180 s inside the wait | 6001 | 854 s | 1,223 s | 855 s | |
| The same | 6031 | 886 s | | | 888 s |
| 600 s from 160 s on | 6001 | 854 s | | 1,630 s | |
| The same | 6031 | 886 s | | | 973 s, `degraded` for the links of joiners |
| 60 s just after the instant | 6001 | 854 s | | 984 s | |
| The same | 6031 | 886 s | | | 991 s |
| 120 s that delay the seeds | 6031 | 886 s | | | 1,080 s |
| 60 s during the fills | 6051 | 876 s | | | 948 s |
| 120 s, from 50 s after the instant | 6051 | 876 s | | | 1,002 s |

All 60 probers were away for 90 s in two runs of seed 6002, which takes 855 s without a fault: 1,308 s if that was inside the wait, and 1,749 s if it followed the instant.
On small networks, outages of 200 s that delayed the seeds cost 404 to 433 s, which is up to 33 s above twice their length. A vanished member stays for as much longer on a late filled channel, and one such sweep waited 150 s more for that.

On real processes and 12 cores, `outages` with seed 60101 took 950.3 s, and met every map condition with an instant recall of 99.3%. That run had the first grant, the pool's clock and the younger channels, and none of the other changes below.
With all of them, the same faults on 1,500 peers and 24 probers took 928.2 s on 3 cores (seed 60102), and met every condition too.

## A dead prober looks like one that is cut off

A prober that loses its leader starts to renew. The leader must then leave it credits, and count its vanished peers as members, and it cannot know that the process has died.

| Option | Result |
|---|---|
| Reserve both until the deadline | Each dead prober would take 2 to 9 credits of its peers for 11 minutes, and its vanished peers would void proofs for as long. Not built. |
| Start only after every ordinary grant has expired | That is 40 s, and a channel is up to 52 s old. Not built. |
| A fence at each peer | It frees the credits. But no fence reaches a vanished peer, which stays a member. Not built. |
| **A lease from half of the prober's peers, which a fence at most of them ends** | The fence usually precedes the start, so a dead prober costs one message for each of its peers. |

**It is a second path, and not the only one.** The leader times its renewals around fills and waves, and needs each answer for `Lacking`. Probers that always renewed by themselves would need all of that,
and a late start is safe only because the grant is idle at other times. The two paths share the messages and the record. Members are an upper bound, so each period in which a grant can have been used is one more renewal
in the history of every channel. The verifier is unchanged.

**The schedule is a function of time,** which both sides evaluate. The leader skips its indexes, because a peer stores no renewal twice, and takes over its phases, so that 240 channels are not due at once.

## What failed

| First form | Effect | Now |
|---|---|---|
| The allowance was added to the prober's other credits | With 27 of 60 probers cut off, those two held all credits, also the fence's. Batches stopped for 36 s (real processes). | The higher of the two counts. |
| A fenced grant kept its whole allowance for 32 s, and a renewal had three channels | With 5 of 8 probers paused, renewals found no credits, and batches of one layer used up the pairs: 15 stable links were lost | One short frame, single renewals, and no batch on a pair without credits: none |
| The pool's clock stopped during the outage | The seed seemed later by the outage, which doubled it: 128 s for 60 s | It advances by the lower bound from a prober's clock |
| One channel for the ignore test | An outage across its end gave a duration of 140 s, and so a wait of 11 minutes after the seeds | A younger channel every two expiries: 87 s instead of 776 s for the outage of 600 s |

## Faults near the instant

Networks of 50 or 80 peers, with 20% churn an hour and an ignore duration of 120 s, got one random kill, pause or partition of 1 to 12 probers between the refresh and the last pass.
At first 10 of 60 maps lacked stable links, and then 8 of 60. After the changes below none of 60 new seeds did.

| Cause | Change |
|---|---|
| In most of them the same seed lost those links without the fault. A peer had left, and voided the probes between its neighbors on every spare pair. | Those links wait until it is no member. On `clustered` with 1,000 peers and 10% peer churn that took 21 s more, for 98.7% instead of 98.1% of the instant's links. `living` was unchanged. |
| Both probers of a peer moved, which looks like an outage of the peer: 10 links | Its first proofs are repeated before the instant. Telling a move from an outage would need a new field in the evidence. |
| Peers had lost the control channels while probers stalled, and their links were never requested: 84 links, or a refusal | Such pairs are replaced, which costs a wait. |

One run without faults found [budget-60](bug-budget-60.md).

Further sweeps had four faults each, non-expiring relays and outages of peers. Of 180, 4 were refused, and 6 lost 15 to 90 stable links. In those inspected, a prober had failed while there was no leader.
Its peers' losses were taken for a short expiry, so their pairs were not replaced. After that fix, 90 new seeds were all published, without a false link or a drop, and 4 lacked one stable link.
A second standing grant for each witness would avoid that wait, and double the reserved credits. It was not built.

## Peers that return

**A wrong guess** was that a returned peer is a joiner. It has relayed the control channel, so after its expiry it ignores that channel for 10 minutes, and stages no marker either.
Two maps of `two-link-relays` lacked 825 of their 6,679 links at the instant:

| An end was | Missing | Of |
|---|---|---|
| Offline for over 25 s, and back 100 s before the instant | 355 | 616 |
| The same, and back later | 166 | 172 |
| Offline for less | 12 | 172 |
| Offline only before the fills ended | 0 | 47 |
| Offline after the instant | 46 | 294 |
| A joiner or a leaver, or several of these cases | 211 | 410 |
| None of these | 35 | 4,968 |

Only a control channel that the peer dropped at its fill could serve it, because it accepts that channel again in time. Half of the peers would have to do so on each of about 16 further pairs.
That was not built: it would recover the first row, which is 5% of the links here and about a tenth of that on `rotating`.
