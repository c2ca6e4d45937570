# Link lifetimes from a series of maps

Figures come from exact maps of the emulator's network model, so they are simulated.

## Problem

With maps six hours apart and 180% link churn an hour, `trend` gave 1.47 h as the minimum, the estimate and the maximum. The truth was 0.55 h.
Every common link had closed and formed again. The minimum and the maximum had no sampling error either, so they were no interval.

## Model

A pair is a two-state Markov chain that is linked for a share p of the time. A closure rate r leaves p + (1 - p) exp(-rh / (1 - p)) of the links after h hours.
For a short step that is 1 - rh whatever p is, so p matters only where few links survive. One rate is fitted to all steps. Averaging the steps that
look informative would select the saturated steps with the luckiest noise.

## Options for p

| Option | Result |
|---|---|
| The density | Not built. It ignores hubs and regions. |
| The transitivity | In a graph with given degrees it equals the mean probability of a link's pair. It needs only one map, but misses peers that reconnect to earlier neighbors. |
| Links that are linked, gone and linked again | Needs three maps, and no model of the topology. It understates p if pairs differ: those most likely to form again are seldom seen gone. |
| Both, as prior and data, with a margin on the upper odds (kept) | See below. |

    go test ./internal/lab/findings -run LifetimeIntervals -v -first-seed 5000 -network-count 400

The networks have 60 to 460 peers, four topology models, 2 to 7 maps, and steps from 0.05 to 10 lifetimes.

| Margin | Seeds | Intervals that miss | Networks with an estimate | Error: median, 90%, worst |
|---|---|---|---|---|
| 1 | 1-400 | 8 in the first 40, all `small_world`, by up to 12 times | | |
| 2 | 1-400 | 3 | 223 | 1.3%, 6.3%, 436% |
| 4 | 1-400 | 0 | 171 | 1.0%, 3.1%, 22% |
| 3 (kept) | 5000-5399 | 0 | 180 | 1.2%, 4.9%, 46% |

`small_world` sets the margin. It refills the gaps of its ring, so about 80% of its links are in any two maps, with a transitivity near 0.45.
The price is that a small or clustered network gets only a maximum from steps of about one lifetime on.
