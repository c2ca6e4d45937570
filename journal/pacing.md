# More layers a second

## Problem

A batch of 6 layers took 1.60 s, so a link carried about 4 of its 10 messages a second. At a limit of 4 the rate was 0.4 layers a second.

## Roofline

A period cannot be shorter than the flood window and the jitter slack, 1.04 s. A peer's window holds the release, k layers, and the
hits of this batch and of the one before. That gives k = 7 with one sink role a batch: 6.7 layers a second.

| Term of the period, s (simulated, 3,000 peers) | Before | Now | Floor |
|---|---|---|---|
| Flood window and slack | 1.04 | 1.04 | 1.04 |
| Round trip from the prober to the peer | 0.17 | 0 | 0 |
| Round trip from the leader to the prober | 0.16 | 0 | 0 |
| Reserve for late hits | 0.14 | 0 | 0 |
| Spread, with the rest of the echo's way and a tick | 0.09 | 0.14 | about 0.05 |
| Layers a second | 3.7 | 5.9 | 6.4 |

## What each change gains by itself

Each row takes one change out of the finished design. Simulated, one seed each, so differences under about 5% are noise. Hubs: 1,200
peers, 12,000 links. Low budget: 600 peers, 5,100 links, limit 4.

| Without | Hubs, s | Low budget, s |
|---|---|---|
| (nothing) | 129 | 162 |
| A prober reusing its own credits | 162 | 187 |
| The clock test (always the causal margin) | 147 | 179 |
| The measured hit reserve (always 3 s) | 138 | 216 |
| The early check (always after 3 s) | 137 | 190 |
| Sink roles counted for each peer | 123 | 256 |
| Late peers as permanent origins | 126 | 185 |
| Planning while the previous batch is staged | 126 | 164 |

Counting for each peer was expected to matter most, and gains nothing on hubs: once the reserve is 1.1 s, only the previous batch
counts, and k = 7 fits either way. The staging queue gains nothing while a plan takes 0.3 s. It is kept for larger networks, where one takes over 1 s.

Later changes, each against the commit before it:

| Change | Before | After |
|---|---|---|
| One batch reserved beyond the measured tail (`observatory`, 3,000 peers) | 91.9 s | 80.5 s |
| Echo times less the prober's leg, the faster connection writes, silent peers not awaited (period on `long-tail`) | 3.6 s | 1.26 s |
| The same (period on `observatory`, 3,000 peers) | 1.22 s | 1.18 s |

## Clocks

Scheduling a grant on the prober's clock needs a bound on the clock estimate. A margin of a tenth of the round trip is wrong on
asymmetric paths, and the causal bound costs the whole round trip. Two observations removed the need for a bound:

- Credits need none. The prober that sent a message sees its answer on the same clock, so the leader hands it an allowance instead of a time.
- For relays, a constant clock error does harm only if it shows as an echo before the start. One release at every peer tests all paths.

## Wrong guesses

- The first batches were expected to show the slowest link within 10 s. They do not: a sink with 17 untested neighbors is always hit
  first over a fast link. The tail is trusted only after 1,000 sink roles without a hit.
- Reserving every batch for the whole assumed delay looked cheap. It left a 9 s gap after three batches, and k = 4 for 30 s more.
- The highest lateness ever seen was the first tail. One stalled connection would have slowed the rest of the sweep, so a single batch's value now expires.
- On `long-tail` the slowest of 9,600 connections set every period. Making late peers origins did not help, because their echoes were late, not their relays.
- The clock test first passed or failed for a whole epoch. A new connection's only round trip is its dial, which overstates its leg, so a
  few milliseconds failed the test and added 0.6 s to every period. The measured error is now the margin.
- A reserve of 1.5 times the tail covers one slow link, but a sink relays its marker. The budget test dropped five messages when a marker
  crossed two slow links (1.5 s, then 2 s) under a reserve of 2.2 s. Each hit now restarts a wait of one tail.
- At a budget of 5 or less most windows are full, and the audit found drops from single unexpected hits. Such sweeps keep the assumed 3 s reserve.
- Dialing a slow connection again would draw a new delay in the emulator. That was not built: it would tune the mapper to the emulator.

## Failures

Scheduled staging keeps a grant unsent for longer, so a failing prober nearly always holds one. Three rules limit the cost: a write
goes in two frames, so only half stays reserved; the witness first asks whether it arrived; and the witness stages with the credits that are left.
Killing ten probers delayed the next release by 3.9 s without the last rule, and by 1.7 to 2.5 s with it (simulated).

With a region's probers cut off, batches of capacity − 1 layers took 2.7 s, because renewals and releases competed for the last
credit over a slow path. Batches of 3 layers take 1.2 s. Leaving the few peers with the least capacity out of the plans blocked the end of
the phase for 12 s, so the batch now shrinks to fit them.

## Vanished members

On `hidden-relays` with 1,000 peers and 15% peer churn an hour (simulated, four seeds), a member that vanishes voids proofs until
a channel without it is exclusive. Leaving silent peers out of the members, and adding a channel at once while all batches are open anyway, took the
sweeps from 163-249 s to 149-232 s. The previous release, which took such a member for gone and could publish a false link through
it, needed 119-122 s. Letting used channels rest too, and testing that in every step instead of at each renewal, gave 170-232 s and was dropped.
