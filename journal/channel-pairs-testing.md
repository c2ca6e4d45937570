# Testing channel pairs

**Problem.** [Channel pairs](channel-pairs.md) replaced the default method. A model-run tester, who had written none of it, read the code for state that outlives its conditions, and tried the likeliest cases on the unchanged programs.
Figures are simulated unless marked otherwise. No network had more than 100 peers, so the cap on gossip, the limit of 160 pairs and lag under load were not tested.

## Runs

| Runs | Networks | Result |
|---|---|---|
| 52 cases, seed 9100, beside 8c0d70b where it has the keys | 2 to 80 peers; limits of 3 to 30; expiries of 17 to 300 s; one hub, one region, dead entries, aliases, slow links; mixed rules; outages | Findings 3 to 7. A plain network of 40 peers took 928 s instead of 1,709 s. Three cases gave no result in either version within the tester's timeout. |
| 184, seeds from 920000, 921000 and 960000 | 24 to 60 peers, 10 to 35% of them hidden with 2 or 3 links and long or no expiry, some with pools of 64 to 500; 1 to 6 faults of the leader, all coordinators or probers; some with two sweeps | One map with false links and one with drops, both with outages of peers (1 and 2). None in the 69 runs without such outages, which withheld no link, or in the 64 that ended of 66 runs after the fixes. |
| 144 from 930000, and 90 from 940000 | Outages of peers, fast churn, or hidden peers with lower limits | Findings 1, 2, 8 and 9. One false link through two relays, with withholding turned off. |
| 65 from 950000, after the fixes | 40 peers, 8 outages an hour each, of 3 or 10 s | No false link, false absence or drop |

## Findings

| | Symptom | Cause | State |
|---|---|---|---|
| 1 | 50 false links in 9 maps of 100 peers with 3 outages an hour, while each map expected under 0.0001 | A peer was offline at the instant, and regained its links before their second proofs | Fixed |
| 2 | Up to 18 messages a second on a link, in 7 runs with outages of peers | A returning peer got a missed release after later batches, and relayed all of them in one frame. Or a replacement by a copier exceeded a full window. | Fixed; none of the 7 has a drop now |
| 3 | An outage of the coordinators of 680 s gave a sweep of 2,791 s, against 1,991 s at 8c0d70b | The measured ignore duration included the outage, and applied to all later pairs | Fixed: 1,802 s |
| 4 | With 20% silent peers, a sweep took 1,528 s | They ignore no channel, so the measured duration was 0 | Fixed: 948 s |
| 5 | With 60% of the peers ignoring for 60 s, a sweep repeated its wait until `max_window` | The ignore test ended with the majority | Fixed: 1,471 s |
| 6 | With 20% of the reachable peers not expiring, a sweep waited three times, in 2,607 s | Their links probably asked for pairs that could not prove them | Fixed: 933 s, and 74 links as at 8c0d70b |
| 7 | Limits of 3 and 4 were refused by the verifier. A limit of 3 with an expiry of 20 s was refused after 17,106 s; 8c0d70b published after 4,185 s. | The order of a body with one blocker. The budget renews only 6 pairs. | The first is fixed. The second was not run again. |
| 8 | Hidden peers with 2 or 3 links and a lower limit lost links in 12 of 35 networks | No test frame showed the limit, and the first fill was the third full frame in the penalty period | A [stated risk](../docs/budget.md#remaining-risks). With ordinary degrees, both versions had disconnects in the same 1 of 11 networks. |
| 9 | With hidden pools of 64 messages, the budget falls to 3 and a sweep takes over 45 minutes. In one case the next sweep was then refused for a limit of 2 that no peer had. | Probably such a pool evicts one channel of the gap frames, whose echo is then short | Open. The one network repeated with pools of 256 kept its budget. |
| 10 | An outage of all coordinators for 50 s, every 400 s, left no map in an hour | Probably the control channels expire, because only a leader renews them | Open |

**A wrong guess.** Finding 9 was first blamed on joiners, which relay the head of a fill alone. The probers already exclude those echoes, and the budget fell before the first fill.

## On real processes

- Five default sweeps of 40 or 50 peers with non-expiring relays, an expiry of 20 or 30 s and an ignore duration of 60 or 200 s had no false link, false absence or drop.
  The leader was killed or paused in the stages discover, screen, control and prove of one. Another followed a sweep that was cancelled during its fills.
  Three had clock steps of -20 to +10 minutes before a leader change, and partitions or restarts.
- If every clock steps by 90 s and every process then restarts, the window is wrong by 90 s. No clock remains that could show the step.
- A default map of 8c0d70b has the same snapshot and archive bytes after an upgrade in place, and verifies, also from a restored backup. A sweep that 8c0d70b left running is refused with "an earlier release started the sweep".
- Three opt-outs in one coordinator's file held under leaders without that file, and in a restored cluster without it.
  The map, the evidence and the data set had none of their ids, and no address. The data sets had no original id, also with a withdrawal whose reason named peers.

## A second tester

Another model-run tester reviewed the changed tests, and attacked the mechanisms that came last (simulated, at ee918e6).

| Finding | State |
|---|---|
| Outages gave false links if probers far outnumber peers | Fixed: [map-37](bug-map-37.md) |
| After an outage at the instant, a sweep gave up that instant for another wait, declined the wait, and was refused: 4 of 40 | Fixed: all 16 reruns were published. It has no regression test. |
| A small clustered network with 50% churn omits the bracket and is refused: 4 of 46, of which 8c0d70b published at least one | Open (map-17). Its links probably end their screening late, so the closure rate has a short sample. |
| No later instant follows a stalled echo | Open (map-14) |
| 262 clustered maps had 3 false links against 13.1 expected, and 12 faults in the bracket caused no hang | |
