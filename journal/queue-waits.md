# Subtracting queue waits

**Removed.** The correction fitted only the emulator, which queues an echo after its path delay. It gained nothing on a queue before the path, and took the
coverage to 80-93% on queues at probers. [Deferred markers](deferred-markers.md) replace it. `queue-waits.patch` restores it on commit 9351fb2.

## Problem

With [kernel timestamps](echo-timing.md), the median delay error of `observatory` was still 40-48 ms on 8 cores and 2.6-12 ms on 32.
The emulator's hosts cannot write the echoes of a release on time.

## Options

| Option | Outcome |
|---|---|
| A lower priority for the mapper | 47 ms against 46. |
| Markers injected after the release, spread over time | Not built. Estimated at 50 s more for one sample a link. |
| Measure the queue from the two readings of each echo | Chosen. It takes no probe, and uses only the directory's addresses. It corrects the lag and does not remove it. |

## What each part gains

Replays of real 8-core runs, which were also the tuning data. A and B had a median echo lag of 123 and 360 ms.
Each row adds to the previous one. Cells are median error in ms / error of the broadcast time.

| Version | A | B |
|---|---|---|
| No correction | 48 / +71% | |
| 6 rescalings, with intervals from round trips | 3.7 / +7.4% | |
| 20 rescalings | 2.5 / +5.2% | |
| 24, and an error distribution that loses its skew as lag grows | 2.0 / +3.0% | 4.8 / +11% |
| Fitted legs, scaled to the round trips | 1.8 / +0.9% | 4.7 / -7.9% |

On the same input from 32 cores, the correction took the error from 12.2, 5.6 and 2.6 ms to 1.37, 1.25 and 1.08.
Forced on a simulated sweep without lag, it raised the error from 0.91 to 1.15 ms, so it runs only if residuals exceed the jitter.

## What failed

- **Starting from the fitted clocks.** Queues had biased them by up to 60 ms. Full steps then oscillated; half steps converge.
- **Validating by smaller residuals.** A correction that shortens all transits passes that test. With synthetic lag that is
  not a shared queue, coverage fell to 84%. Residuals are now relative to the spread of the transits.
- **Frames out of order** made bins expand without limit when half of the CPU was taken away.
- **Rotating the order of the checks** did not give clean round trips in B, whose queues were never empty. The repeated
  measurement now runs its batches alone and spreads their checks. Its gain was not measured alone. Repeating with ordinary
  batches for 35 s had taken B from 6.2 to 4.8 ms.

## Validation

Real runs on one machine, with seeds not used for tuning. The bounds were narrowed by about 8% after all but the last row.

| Machine, seeds | Map time, s | Median error, ms | Half-width, ms | Coverage | Broadcast time |
|---|---|---|---|---|---|
| 8 cores, 210-212 | 116-119 | 1.52-2.22 | 7.7-11.2 | 98.8-99.4% | -0.2 to +0.5% |
| 8 cores with 8 busy processes from 30 s, 213 | 134 | 6.4 | 33 | 99.4% | -9.5% |
| 32 cores, 301-303 | 86-87 | 1.31-1.35 | 5.81-6.19 | 99.1-99.3% | -0.7 to -1.5% |
| 32 cores, 401-403 | 86-87 | 1.29-1.33 | 5.56-5.75 | 98.9-99.2% | -1.3 to -2.1% |

Before fitted legs and quiet batches, three slower 8-core machines took 158, 165 and 196 s; the first two had errors of 4.9 and 5.8 ms,
and the third was not scored. Such machines were not measured again.
