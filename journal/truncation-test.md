# The truncation test, and the other drops of calibration

Figures are simulated unless marked real.

## Problem

At 2190ad8, each sweep of `hidden-low-limit` closed about 100 links and did not notice. Calibration tests only the peers that probers reach.

## The test

A frame is a seed whose release is the first sequence of as many channels as the budget. That reuses the guard, the ledger, the saved batch
record and the completion of releases, and the channels then serve as canaries and as the first [chains](late-bursts.md).

| Option | Assessment |
|---|---|
| A batch of markers that only the origins stage | Not built. It needs no new message to the leader, but reports 9 hits for each connection, and frame boundaries would have to be guessed from times. |
| The length of the echo as an anomaly in the heartbeat | Not built. Anomalies are not repeated to a new leader, and a third frame closes links. |
| The length as an update of the batch | Chosen. Probers repeat updates at the start of each session. |
| After a lost result, wait for the cooldown and send again | Rejected: it is a third second with drops in one sweep. The sweep slows to a budget of 3 instead. |
| Complete a frame that has not spread at all peers, as for any release | Rejected: the hidden peers would drop messages, and no echo would pass through them. The frame starts again at a few other origins. |

`hidden-low-limit` then met all map conditions on 100 of 100 seeds, in 97-110 s. It did so in 8 of 8 real runs on an 8-core machine, with the
leader killed at 3.3 to 6.1 s. The first batch of `observatory` moved from 5.0 to about 7.3 s.

A limit is kept for a week, because the prototype found a single such peer in only 55% of its runs. A test at the lower budget causes no drops, but cannot refresh the finding.

## The allowance

The counters give a hidden peer two seconds on all its links together. Counting for each link would also have passed a mapper that floods
every link at another time. Links slower than a second spread the same two frames over more seconds, so the stress generator draws hidden limits only with fast links.

## A second cluster

Its beacon could land on a full window, which caused about 250 drops among 100 peers.

| Option | Assessment |
|---|---|
| Listen for one period first | Not built. It adds over 1 s to every sweep, and a cluster is silent for 3 s before its first frame. |
| Keep one message of every window free | Not built. It costs one layer in seven. |
| A lock, held by storing a version of a shared key | Not built. It needs renewals with rising ranks, and never ends on a network without expiry. |
| A shared staged message for each 5 s, which a new sweep queries | Chosen. It costs one round trip during the dials. Clusters that start 0, 1, 3, 5, 12 and 64 s apart had no drop, on 2 seeds each. |

The first version chose its 32 peers before the roster was loaded, and so did nothing. The test had only logged the drops, and now requires none.

## A repeated flood frame

After an outage, a frame of unknown fate was repeated once it was 60 s old: 2 of 3,000 stress runs had a second second with drops. A new leader also
suspected every untested peer, joiners included. The open frames are now saved by peer, and the peer's claim, which is older than the frame, shows whether it can have expired.

A combined frame began with three rungs of the bump ladder. A peer with a limit of 3 could thus look like one with a limit of 1, and its frame could not be found again. The third message is now a plain one.

## Wrong guesses

- The beacon counted as complete at entries that were not yet identified, which after a leader change is all of them. On a ring of slow links it then spread for 30 s
  and met the first frame, in 21 of 30 such runs. It is now completed at each entry once that is identified: 0 of 30.
- Blocking all flood tests for 3 s after any claim of unknown fate starved them when entries connected over 100 s. They now wait only while such a claim holds a credit.
- The lowest of 15 jitter rounds, with a constant for its bias, read 41% too low on one seed. The mean of the rounds within twice the lowest needs no constant.
