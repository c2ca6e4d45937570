# Exclusive channels

Figures are simulated unless marked real.

## Problem

Repetition and timing ([hidden-relays.md](hidden-relays.md)) left a false link in 2 of 28 maps at 10% hidden peers. They missed a
lone relay in 7 of 400 sweeps at mean degree 8, and in 17 of 100 at degree 4. Six real sweeps had not ended after 44 minutes. We
never found that cause. With the timing tests removed, one real sweep of `peer-churn` by repetition ended in 361 s.

## Idea

Every test so far accepted that a hidden peer copies a neighbor, and we had assumed that a relay with two links cannot be told
from a link. But probers can do one thing at a reachable peer that gossip does not repeat: stage a message. That postpones the
channel's expiry there and nowhere else. After 60 s the hidden peers lack the channel's first sequences, and cannot relay on it.

| Option | Outcome |
|---|---|
| Give hidden peers a blocker by gossip | Rejected on paper: a relay gets whatever its nearest neighbor holds. |
| Evict the channel at hidden peers | Rejected on paper: the budget cannot fill 4,096 messages within the expiry time. |
| One channel for each batch | Rejected on paper: one more relayed message in every burst, about a sixth of the layers, ordered 60 s ahead. |
| A few channels, each continued by many batches | Kept. Any past open batch provides one, so it costs no relayed message. |
| Exclusive first proofs always | Not measured alone. Sweeps that need them take about 122 s at 3,000 peers, against 90 s. |
| Exclusive second proofs always, first proofs after a detection | Kept. |

| Network | Before | After |
|---|---|---|
| `hidden-relays` | refused after 16 to 60 min | 129 s, recall 99.99% |
| `peer-churn` | 9 to 12 min | 123 s |
| One relay, degrees 8 and 4: sweeps with a false link | 7 of 400, 17 of 100 | 0, 0 |
| `observatory`, without relays | 88.6 s | 90.1 s |
| `demo`, without relays | 55 s | 79 s |
| `observatory`, real, alternately on 32 cores | 90.1, 114.0, 90.5 s | 92.4, 92.6, 93.0 s |

Small networks pay for the wait, and a warm start of `observatory` lost its gain (75 s, real). Keeping channels alive between
sweeps would remove the wait for scheduled sweeps. That is not built.

## What went wrong

- **An estimate for late detection.** With open first proofs, a link is false if a relay supplied the proof and the pair then
  opened. Our estimate of that counted each relayed pair as churn, and refused 45 of 200 small networks. A second instant removes the case.
- **Intermittent pairs as a check that peers expire channels.** It did not fire with ten relays among 150 peers. The control peer
  replaced it, and needed two repairs: a leader change skipped it, and a missed echo counted as a pass.
- **An early instant.** Small sweeps first committed it at 30 s and proved again from 66 s, which widens the window in which a link
  can close and reopen. The instant now waits, and the links are probed again meanwhile.
- **The relay count** was 109 for 1,500 relays at full size, because some joiner could explain nearly every pass. Counting those
  passes too gave 1,221.
- [The audit](audit-exclusive-channels.md) found gaps, empty maps and two older budget violations.

## Worse runs

- With 100 times the default link churn on 60 peers, 1 of 400 maps had a false link. It closed 1.4 s before the instant and reopened
  0.4 s after it. `triangles` had one in 16 maps on `7d94447`, and none in 40 on `ab86c29`.
- With half of 30 peers hidden, 3 of 200 maps had a delay coverage under 95%, the lowest 92.3%.
- On an overloaded 8-core machine (`7d94447`, real), `faults` stalled for 35 s after ten probers were killed. That is about the
  lifetime of a credit reservation, but we did not examine it.

## Effect on the fault tests

No fault list, limit or seed of an existing cluster test changed, but small sweeps now last about 75 s, and their progress follows
the wait for a channel. Faults with `at_progress` therefore start later. Those with a fixed time, such as the 24 short partitions,
now all precede the instant. `budgettest` covers stalls during exclusive batches. The schedule test turns exclusive channels off
to keep its former workload.

## Found along the way

- With one layer in a batch, the planner could repeat a layer that decided nothing until the phase gave up. One real map had 62% of
  its links. At 32 peers and a limit of 3, the first release left 3 of 98 maps incomplete. With a random quarter of the peers blocked
  after a batch without progress, 0 of 100 were.
- Of 108 real random-fault runs on `b7d19b9`, seed 10024 failed: a deposed leader answered 409 to the next sweep request. `76a921a`
  fixes that. Its regression test detects the defect in only 3 of 11 runs.
- The planted bug `stale-read` made every read stale, and once ended its test early with a missing sweep record. It now affects only
  the latest snapshot. The test is unchanged.
