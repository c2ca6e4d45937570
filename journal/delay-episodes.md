# Episodes in waves, and three gaps in the coverage

## Mild lag widened every link

A real `living` run of 6,500 peers had an emulator lag of 3.5 ms at the 99th percentile. Its waves gave a half-width of 7.1 ms at 99.7% coverage, and the sweep
added 11 s of timing batches. The search for episodes, which marker windows already had, now covers waves too.

Replays without deferred samples. Cells are median error in ms / half-width in ms / coverage.

| Variant | That run | 4,000 peers, real | Simulated, with a steady queue |
|---|---|---|---|
| Before | 1.24 / 7.10 / 99.7% | 2.19 / 11.0 / 97.1% | 6.14 / 18.6 / **88.9%** |
| Episodes | 1.13 / 4.59 / 98.2% | 2.04 / 7.89 / 97.5% | 6.18 / 17.1 / **83.1%** |
| And an upper margin of 1.5 backlogs instead of 0.5 | 1.13 / 4.66 / 98.5% | 2.04 / 8.03 / 97.9% | 6.18 / 21.6 / 99.9% |
| And levels divided by 1.5 | 1.15 / 5.12 / 99.2% | 2.04 / 8.22 / 97.8% | 6.19 / 20.4 / 99.9% |

The last column was an older fault: a queue that drains before the sink echoes shortens every transit. Timing batches had hidden it.
Episodes alone took synthetic input with one lagging host to 94.0%. Jitter shows as a backlog too, so the upper margin leaves it out in quadrature.

## Little jitter

Of 200 random simulated networks of 500-800 peers with queues and faults, 17 had a coverage of 85-94%. Sixteen had no jitter, and one had 1 ms.
Their samples agreed within 0.1 ms, and shared an error of up to 2 ms. A jitter of 2 ms hides such errors, so lagging waves now add a margin for the difference.
Deferred samples also count as a class of their own only from 512 pairs, which episodes need: one map with 430 had 94.6%.

Of 200 further networks the lowest had 96.0%. Two missed the half-width. Both were overloaded and had 30% hidden peers at degree 6, which left too few links for deferred samples.

## Tiny maps

The audit found 28 maps of up to 18 links under 95%. The first guess was chance, and the planned remedy wider bounds. But with 14 peers, half of them hidden, the misses were
15-145 ms. A path through a hidden peer was faster than the link, and its samples from open batches outvoted the exclusive ones. The estimates were wrong, not only the bounds.

| Rule | Simulated maps under 95% |
|---|---|
| Before | 25 of 180 |
| The exclusive samples' own bounds exclude the estimate | 7 of 197 |
| Each exclusive sample exceeds the estimate by 1.7 margins | 1 of 800 |

The second failed because the detour's residual raises the noise level of the exclusive sample. A link with a single exclusive sample keeps the detour's estimate,
inside bounds that cover both. Seven of 400 such maps had a median error of 2.1-4.2 ms.

## The grade

Two maps of 6.2-6.3 ms were graded `good`, because the probers' machines had added about 0.5 ms to the measured jitter. The limit now leaves out at least 0.75 ms.
At a true jitter of 3 ms it is therefore 6.75 ms, and stricter than the map conditions. `noisy-links` stays `degraded`: its half-width of 81 ms exceeds its median delay of 58 ms.
