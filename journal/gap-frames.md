# Gap frames, and the limits of the truncation test

Figures are simulated.

## Problem

An audit found drops outside promise 4's exemption in 7 of 4,053 runs with a hidden peer's lower flood limit, and two earlier runs had closed a link.
The stress generator had avoided those networks. There are two causes.

## The test misses the peer

A hidden peer shows only if it is the first to deliver a frame to some peer. A shortest-path model of random networks gave these shares of the hidden peers:

| Frames, each from another origin | 1 | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| 40 peers, 200 links | 33% | 48% | 59% | 69% | 79% |
| 600 peers, 2,400 links | 41% | 55% | 68% | 74% | 84% |
| 3,000 peers, 26,000 links | 33% | 52% | 67% | 78% | 91% |

| Option | Assessment |
|---|---|
| Watch the ordinary batches, and back off | Not built. After two frames, the first batch is the third second. A truncated copy of a batch also lacks only hits that nobody expects. |
| More origins for each frame | Worse in the model: seven frames find 66-78% with one origin each, and 59-70% with a quarter of the peers. |
| The same layer on two channels, of which the peer has a gap in one | Not built. It would find peers on no fastest path, but by estimate needs about 16 pairs of batches at a budget of 3. |
| Frames of two messages, one on a channel in which the peer has a gap | Chosen. They cause no drop, except [at a limit of 1](bug-budget-23.md). |
| The same on large networks | Not built. Each costs 1.6 s of every sweep, and a class of clients has many members there. |

Small networks wait 12 s after the second frame in any case. That frame is now two messages shorter, so gap frames fit beside it, and the first batch is not later.
They total at most the budget, because a peer that gets the first late relays the others with it. Both messages are on channels of the first frame:
with a new channel for one, every joiner would look like a peer with a gap.

| One such peer among 40, at a budget of 10; 150 sweeps | Found by a full frame | Found with gap frames |
|---|---|---|
| Limit of 5 | 72 | 100 |
| Limit of 8, which the shorter second frame does not exceed | 50 | 94 |

No gap frame was short in 288 stress runs without such a peer. On an auditor's 94 seeds with 1 to 10 such peers, the runs with a closed link fell only from 8 to 7,
and those with drops outside the exemption from 21 to 17. `rules-950112` still closes a link: from every origin, its peer is at least 48 ms off every fastest path.

A gap frame does not show the limit, so the budget becomes 3. A search would use channels that serve as canaries.
The first version reused the slot of an abandoned frame, which the budget tests rejected.

## Slow links spread one frame

The scorer was checked against the promise and left as it was: two seconds for all links of a peer together. Every neighbor relays the frame, so links that differ by
seconds deliver it in more than two. Only a frame that few peers relay would avoid that, and a peer relays whatever it stores. `low-1110116` still has 4 such drops.

The stress generator now combines hidden limits with all link delays, and makes one network in 16 eight times as large. The [budget](../docs/budget.md#tests) page has the count.

Its larger networks showed a third cause. Peers that had got a truncated frame counted as complete, while its rest spread for seconds on detours. It met the first batch and
closed three links among 1,320 peers. The next release now waits 9 s, and that seed closes none in its first 100 s. `hidden-low-limit` takes about 8 s longer.

## A budget of 3 after faults

In `mix-820228` a killed prober left flood frames open. A new leader asked for them only after it had identified the entries again, which their reserved credits delayed
until the frames could have expired. It now asks at once, and saves the time of the latest negative answer. The sweep takes 244 s at a budget of 10, instead of 1,623 s.
An outage of all probers or coordinators that outlasts the expiry still leaves a budget of 3.

## The wait on small networks

With 100 peers, the path reserve adds 1 to 4 s to a map. With 400 peers and 3,400 links it adds 47 s, and 1cbd5af was as slow there. Omitting the wait between the
two frames would, by estimate, cause drops in 2 to 7 of 10,000 stress runs, and leave the rest of the cost. It was kept.
