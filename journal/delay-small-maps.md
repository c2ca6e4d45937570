# Delay coverage of small maps

## Problem

In 108 campaign runs, 6 of 159 maps had a coverage under 95%, the lowest 79% of 56 links. The first guess was faults: new
connections after a failover, or paused probers. It was wrong. The same scenarios, simulated without any fault or lag, failed
too, down to 80.6%. The earlier calibration (delay-bounds.md) had used large maps, and three seeds of one small one.

We saved the estimator's input of each sweep and replayed it against the truth. Two sets were used for tuning:

- **Simulated**: 297 maps of the smallest campaign networks (peers plus links under 170), seeds from 5000.
- **Real**: 81 maps of campaign seeds from 3000, on an 8-core machine that was overloaded by other jobs.

## Causes

1. **Chance.** With 1.3% of links missing, a map of 50 links has three misses in 3% of sweeps. Margins now grow by a size factor.
2. **One frame counted twice.** A link can be proved in two layers of one batch. Both proofs time the same frame, so their
   residual of 0 lowered the noise estimate, and they outvoted a correct third sample: errors of 128.4, 128.4 and 0.2 ms gave
   bounds 44 to 137 ms above the truth. Seed 3041 failed in this way. Such proofs are now one sample.
3. **Jitter was 15% too low** at 38 peers. It was the 10th percentile of the batches' medians, and with few connections that
   selects sampling error. Estimates were too high and margins too narrow at once.
4. **Residuals were too small.** At a mean degree of 3, the fit has about as many free parameters as links. Residuals are now
   divided by the square root of 1 minus the mean leverage, which the error draws give.
5. **Clock drift is a shared error.** If a link's first proof goes from one group of probers to another and its second goes back,
   the constant offset cancels and the drift does not. Few equations determine that drift, and its error moves many links
   together. Eight random draws estimated its size poorly: simulated seed 5063 had 82.5% before, 90.0% in an intermediate
   version with 8 draws, and 98.8% with 128. The 79% map (seed 3067) had a similar median error, and large offset deviations when
   repeated, but its own data was not kept and the repetition did not fail.
6. **Moderate lag makes estimates too low**, because it inflates the measured jitter that is subtracted. 75% of the real misses were
   on that side. The upper bound now grows with the lag margin. Negative transits could also give the bounds [0, 0].

## What each change gains

Each row removes one change from the final version. Cells are maps under 95% / coverage of all links / median half-width in ms.

| Variant | Simulated | Real |
|---|---|---|
| Before | 27 / 98.04% / 4.56 | 10 / 98.14% / 10.7 |
| **Final** | 0 / 99.77% / 6.47 | 0 / 99.37% / 14.5 |
| No size factor | 0 / 99.29% / 5.39 | 2 / 99.19% / 13.1 |
| One frame counted twice | 0 / 99.77% / 6.47 | 1 / 99.03% / 14.5 |
| Jitter not corrected | 0 / 99.52% / 5.79 | 0 / 99.48% / 14.7 |
| No leverage | 0 / 99.75% / 6.36 | 0 / 99.20% / 14.1 |
| Eight draws | 1 / 99.75% / 6.44 | 0 / 99.33% / 15.1 |
| Upper bound not raised by lag | 0 / 99.77% / 6.45 | 1 / 99.11% / 14.0 |

The jitter margin also became asymmetric, and depends on the number of samples and readings. That was not measured alone.

## Rejected

| Option | Result |
|---|---|
| A smaller size factor for jitter than for the other margins | 142 simulated maps above 6 ms instead of 220, but one real map at 94.5%. Coverage is required always, so it has priority. |
| The size factor only once on the lag margin, and half the small-sample allowance | With 56 links and a median host lag of 1 ms, 12 of 300 synthetic maps failed, against 3. |
| A drift prior of 50 ppm instead of 200 | Half-width 5.86 ms against 5.88. It would assume better clocks for almost no gain. |
| A tighter solver tolerance, or 10 rounds instead of 4 | No change. |

## Validation

Seeds not used for tuning. The old and the new estimator got the same input; cells are before and after.

| Set | Maps | Under 95% | Lowest coverage | Median half-width, ms | Half-width above 6 ms |
|---|---|---|---|---|---|
| Real campaign, seeds from 8000, lag p99 13-754 ms | 75 | 6, 0 | 92.7%, 97.1% | 19.7, 25.5 | 73, 74 |
| Simulated campaign networks, seeds from 6000 | 169 | 5, 0 | 93.1%, 97.9% | 4.39, 4.67 | 1, 32 |
| The same without exclusive channels, seeds from 6500 | 158 | 1, 0 | 94.9%, 97.6% | 4.49, 5.58 | 0, 34 |
| Simulated `demo`, seeds 71-75 | 5 | 0, 0 | 99.0%, 98.9% | 4.25, 4.06 | 0, 0 |
| Simulated `observatory`, seed 77 | 1 | 0, 0 | 99.1%, 99.3% | 4.34, 4.67 | 0, 0 |

In the real campaign, one further sweep was refused because of a suspected hidden relay, and one run failed while the harness
wiped a disk. Median errors changed by less than 0.1 ms in each set.

Real runs of `demo`. The machine was busy, and none reached a lag p99 of 5 ms:

| Seed | Lag p99, ms | Coverage | Median error, ms | Median half-width, ms |
|---|---|---|---|---|
| 82, without exclusive channels | 5.4 | 98.9% (before: 97.7%) | 1.25 | 5.46 (before: 4.59) |
| 85 | 7.7 | 99.5% | 1.01 | 4.77 |
| 83 | 7.9 | 99.6% | 1.14 | 5.50 |
| 84 | 19.5 | 99.8% | 1.29 | 7.51 |
| 82 | 23.6 | 99.9% (before: 99.3%) | 1.46 | 7.56 (before: 6.47) |
| 81 | 590 | 100% | 37.8 | 174 (before: 160) |

A replay of a real `observatory` run with a lag p99 of 2 s went from 99.6% to 99.7%, and from 554 to 612 ms. The runs on many
machines, with 96.6-97.4%, were not replayed.

## What remains

About a fifth of the simulated campaign maps now miss the half-width target of 6 ms. Coverage is still a probability: about 1% of
synthetic maps with 56 links and a heavy-tailed lag of 1 ms fall under 95%.
