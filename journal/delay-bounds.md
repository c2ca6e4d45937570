# Delay estimates and their bounds

The later changes are in [delay-posterior.md](delay-posterior.md) and [queue-waits.md](queue-waits.md).

## Problem

A link usually has two to four samples. Each contains the offsets of two connections, jitter, and
scheduling lag of unknown distribution. Bounds must cover 95% of true delays under any load, and have a
median half-width of at most 6 ms without load. Two samples say nothing about their own variance, so the
information has to come from the other links.

## What each part gains

Synthetic model (`TestAccuracy`, before it had a queue): 1,000 peers, 8,000 links, two proofs, 70% of them in
opposite directions, jitter 2 ms, drift up to 200 ppm, four groups of probers that share no peer, seed 0.
Each row removes one part. Cells are coverage / median error / median half-width in ms.

| Variant | Low lag | Lag of median 30 ms at 1 of 8 hosts | ... at all hosts | No opposite proofs |
|---|---|---|---|---|
| Complete | 98.6% / 1.22 / 4.8 | 99.8% / 1.49 / 45 | 99.7% / 30 / 167 | 99.8% / 25 / 130 |
| No equations between proofs of a link | 100% / 3.18 / 53 | 99.9% / 3.75 / 77 | 99.7% / 32 / 179 | 99.9% / 14 / 129 |
| No clock rate | 98.2% / 1.58 / 6.0 | 99.8% / 2.12 / 46 | 99.7% / 30 / 165 | 99.8% / 19 / 128 |
| A fixed reading, not the earlier of two | 98.5% / 1.63 / 6.4 | 99.8% / 2.02 / 46 | 99.7% / 30 / 167 | 99.7% / 24 / 124 |
| Jitter not subtracted | 93.6% / 1.91 / 4.8 | 99.8% / 2.38 / 45 | 99.7% / 30 / 168 | 98.8% / 24 / 131 |
| No margin for offset error | 98.4% / 1.22 / 4.6 | 99.8% / 1.49 / 45 | 99.7% / 30 / 167 | **36.7%** / 25 / 4.6 |
| One noise level for all links | 98.5% / 1.22 / 4.6 | 99.7% / 1.49 / 93 | 99.7% / 30 / 178 | 99.8% / 25 / 130 |
| Margin from round-trip jitter, not residuals | 98.0% / 1.22 / 4.3 | **91.9%** / 1.49 / 4.4 | **55.6%** / 30 / 26 | 99.7% / 25 / 130 |

The offset error comes from solving the same system with random right-hand sides. A formula per peer would
miss what matters: a whole region's clocks can be undetermined together.

## Wrong guess: lag is symmetric

The first version assumed that the lag of the sink's echo and of the source's have the same distribution, so
that residuals show all of it. It passed every synthetic case and every simulation. Real runs on an overloaded
8-core machine then missed 6 to 23% of links, almost all with estimates that were too high. A release builds a
queue, the sink always echoes later than the source, and so every proof of a link is too long by a similar amount.
One deterministic FIFO queue in the synthetic model reproduced it (56% coverage at 1,000 ms of work a release).

Round trips do not measure this: they are taken at the check, when the queue is empty (a demo run had a jitter
estimate of 2.4 ms and a median error of 20 ms). Nor does owner minus witness, since both wait in the same queue.
But the error depends on how late in the release the source echoes, and the true delay does not. Fitting one
error for each eighth of the sources gives a range, the *backlog*. The lower margin includes it times a factor,
and the upper margin times 0.5.

Coverage on replayed evidence of real runs:

| Run | Lag p99 | Backlog | Before | Factor 1.5 | 2 | **2.5** | 3 |
|---|---|---|---|---|---|---|---|
| demo | 213 ms | 79 ms | 97.8% | 99.9% | 99.9% | 99.9% | 99.9% |
| 2,500 peers | 3,277 ms | 493 ms | 82.3% | 95.4% | 98.3% | 99.5% | 99.9% |
| triangles (not used for tuning) | 852 ms | 184 ms | 94.2% | | | 99.6% | |
| observatory (not used for tuning) | about 2,000 ms | 428 ms | 77% | | | 99.8% | |

Without a queue the term costs 0.04 ms of half-width. A symmetric margin of twice the backlog reached only 96.7%
on the second run, with wider bounds (917 ms against 707). The factor is empirical: a queue that delayed every
transit by the same amount in every phase would remain invisible. Estimates are not corrected for the backlog;
their median error was 388 ms in the observatory run.

## One paused prober widened every link

In fault runs, pausing one or two probers raised the median half-width of the whole map to 33-253 ms. Noise levels
were means per peer and batch, and neither the 97.5th percentile nor the backlog fit resists a few percent of
outliers. The tables above describe that version. Median half-width in the synthetic model:

| Step | Two paused probers | Lag at 1 of 8 hosts |
|---|---|---|
| Before | not measured | 45 ms |
| Levels are medians per peer and per observation; margin at most 2.7 upper quartiles; backlog residuals clipped | 7.2 ms | 13.3 ms |
| Backlog residuals also weighted by level, and clipped relative to the margin | 4.8 ms | 5.5 ms |

Coverage is then 98.9% and 99.1%, and on the four replays 100%, 98.4%, 99.4% and 99.6%. The three fault seeds gave
half-widths of 5.9, 6.8 and 8.5 ms with at least 97.7% coverage, at a lag p99 of 7, 13 and 26 ms.

## Two bugs that link-level scores did not show

- An echo that several proofs share enters the fit once. The other proofs then used a fixed reading instead of the
  earlier one, a bias of -0.27 ms. Error and coverage passed, but broadcast times on the map were 1.4 to 2.6% too short.
  Subtracting the median jitter instead of the mean had hidden half of that. `TestEstimatesAreUnbiased` covers it.
- Pairing a link's first proof with its last, for the least correlated noise, matched only equal directions
  when five proofs alternated. Half-width was 6.8 ms, against 4.9 with consecutive pairs.

## Cost

At 15,000 peers and 130,000 links on a busy 8-core machine, `AddResult` took 5 ms a batch (synthetic) and
`Estimate` 1.5 s on the observatory run above; 2.3 s with median levels, under heavier load.
