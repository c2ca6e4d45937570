# Sink roles beside copiers

## Problem

Until the canaries pass, every exclusive batch is planned for a hidden peer that copies it. The second proofs of an even network then
took 13 batches instead of 9. The plans showed why: batches kept 7 layers, which left room for a sink role at 2,450 of 2,500 peers and, in every
other batch, at only 950. The layers were half empty.

## Options

Simulated seconds on two seeds, with 1,500 peers of `observatory` and 2,000 of `living` (30% peer churn an hour):

| Rule | `observatory` | `living` |
|---|---|---|
| Before | 84.8, 82.7 | 110.6, 119.1 |
| Give up a layer if the backlog leaves under 75% of the useful roles | 82.2, 79.0 | 105.6, 112.0 |
| Also trade a layer for a second role if the others can hold 1.3 times the sinks | 79.9, 79.0 | 105.6, 108.5 |

Both rules are used. On one seed each of scaled-down networks, they changed `clustered` from 152 to 154 s and `long-tail` from 160 to 164 s, and left
`hidden-majority` and `low-budget` as they were. The two constants were not tuned.
