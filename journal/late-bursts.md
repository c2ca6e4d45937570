# Late hits and late bursts

Figures are simulated. "Stress runs" are those of `gossiplab campaign --simulated --generator stress`: 24 to 200 peers, up to 60% hidden, up to
a fifth of the links slow by up to 8 s, up to 300% churn an hour, and two to five faults.

## Problem

At 2190ad8, 9 of 2,000 stress runs had drops outside the allowance, and `hidden-majority` had 18 with seed 93727733. A temporary trace printed the sender of each
dropped frame, its age, its links and the frames of that second:

| Cause | Runs of the 9 |
|---|---|
| A peer joined during one release, got it late, and got the next on time | 5 |
| An unstaged peer with slow links gained a fast one | 2 |
| More replacements than the guard had counted | 1 |
| A repeated flood frame ([truncation-test.md](truncation-test.md)) | 1 |

## Late hits

The guard counted every batch within 1.5 times the tail, and one more during the first 10 s only. That was too little for a slow link that had not shown yet, and too much once one had.

| Option | Result |
|---|---|
| Count every batch for 10 s | Holds by construction. The prototype took 60% longer on `goerli`. |
| Keep the one extra batch all through | 9% on `goerli` in the prototype, and no gain on slow links. |
| Count as many batches as the measured rates make likelier than 10^-9, with a floor of 10^-6 at every age | Chosen. It includes the row above. `goerli` went from 159 to 177 s, of which 2.5 s are the truncation test. Open batches of `clustered` went from 4 layers in 1.7 s to 5 in 1.45 s, and those of `mainnet` from 5 layers to 6. |
| The same with 10^-4 | 3 of 1,500 stress runs exceeded a limit by one message. |

One bound on the number of batches would have let two old, unhit roles block a peer for 10 s. The bounds are therefore nested by age, and one pass from the oldest batch finds each peer's maximum.

A member that vanished between plan and release became a copier with the most roles of any peer, and the batch waited 11 s for one old role. A few copiers now share the risk that thousands of peers do.
Treating the hidden peers of open batches in the same way, until a relay was detected, gained 3 s on `goerli` and 10 s on `clustered` and `low-budget`. It was removed: on `mainnet`, with 3,000 hidden peers, none had been detected after 50 s.

## Joiners

| Option | Assessment |
|---|---|
| Let two bursts fit in every window | Halves the layers of the first minute. Used only where the next section needs it. |
| 0.15 s more spacing | Not built. It costs 13%, and misses slow links. |
| Gossip each channel's first sequence some batches ahead | Not built. It costs one message of each window. |
| Put all open batches on one channel | Not built. No joiner could ever be measured, and the pool would get no channels. |
| Start a channel every 3.5 s, and continue the one before in between | Chosen. It costs no message, and a joiner relays everything by the time that it is listed and tested. |

With 100 peers that turn over 40 times an hour, runs with drops in the first minute fell from 7 to 1 of 40. That seed of `hidden-majority` has none.

## Changed paths

Chains alone left 9 of 2,000 runs, and one closed a link. All but one now involved an unstaged peer behind a link of 0.8 s or more. No order of messages helps: the slow link holds several bursts when the fast one opens.
Two whole batches must fit in a window, or the second must wait. Large networks with hubs have isolated peers and tails near 1.5 s, and would lose half their speed, so there the rule needs a tail of 2 s.

| Each step includes those above | Stress runs with drops |
|---|---|
| The rule after a tail of 2 s, and until the tail is measured if a small network has unreached peers | 5 of 7,000 |
| Until then on every network of up to 150 peers, and after a tail of 0.7 s on small ones | 5 of 6,000 |
| Until then on up to 450 peers, also between the two truncation frames | 4 of 10,500 |
| Any tail on small networks, a completed beacon, and a copier until the canaries pass | 1 of 8,089 |
| The same rules at 75d8d89 | 0 of 10,000 |

Two of these runs came from reused channels, and two from an unfinished beacon. In the last, a hidden peer gained a fast link and relayed two batches and one late hit. The steps were chosen on earlier seeds and measured on new ones, except for 2,000 seeds of the first row.
They cost small networks time: 60 peers take 81 s instead of 71. The median stress run took 127 s at 2190ad8 and 149 s with an intermediate version of the rule at a limit of 10, and 172 s and 327 s at a limit of 3.
These runs are all small, so they say little about large sparse networks, where the rule mostly does not apply. With the rule, 1,500 of them had no joiner's drop even without chains.

A hidden peer that keeps channels copies exclusive batches, which counted no copier: an audit found 4 drops. They now count one until the canaries have passed. That cost `clustered` 10 s, and the other networks 1 s or less.
With mixed bumps it made the bumps take turns, and `mixed-clients` took 258 s instead of 160, so there the cap on sink roles has to suffice.

## Clocks

Each clock test replaced the margin. On fully asymmetric control paths, schedule 156 of the budget tests has an error of about 80 ms, and a test just after a fault sometimes measured 5 ms or less. The cause is not known.

| Option | Runs of that schedule with drops |
|---|---|
| One test sets the margin | 10 of 54 |
| A test after a fault only raises it | 2 of 34 |
| The same, and tests get twice the lead, in case that grants arrive late (removed) | 5 of 24 |
| The second row, and the margin applies only after one more release (chosen) | 0 of 47 |

## Speed

| Change | Before | After |
|---|---|---|
| One staging frame on connections with a round trip of 240 ms or more (layers of `clustered` in 100 s) | 264 | 285 |
| Spacing by causality while the clocks are untested (time between the truncation frames) | 1.8 s | 1.6 s |
| Planning as if a spreading release ends as late as it can (open batches of `observatory`) | 7 layers in 1.5 s | 6 in 1.4 s, and 2 s less in all |
| One layer fewer than the credits that stalls leave, not two (`faults`, three seeds) | 146, 174, 151 s | 145, 156, 163 s |

A write's allowance was cut to the messages granted so far. Once staging was paced, a renewal could overtake it, and the second frame then waited a whole second for that credit.
