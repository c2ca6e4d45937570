# Delay samples that cost little map time

## Problem

[Deferred markers](deferred-markers.md) made delays accurate, but their batches followed the proofs: 15 s of `observatory` on 32 cores, and 97 s of `dense`.
The logs showed three causes.

1. **Mild lag was invisible.** A release is answered before its wave builds a queue. One real run had a release lag of 7.7 ms, against 6.2 ms in quiet
   windows and a threshold of 11.3 ms, and its waves gave a half-width of 11 ms. Such a sweep left its idle time unused.
2. **The median is a step.** One quiet sample gives about 7 ms and two give 4.2 ms, so the limit of 6 ms needs two samples on well over half of the links.
3. **A failed deferred proof was never repeated.** At degree 80 about 15% are overtaken, and ordinary layers prove those at half the rate.

Unless stated, figures are simulated on scaled-down networks, with `--machines 2` and 18 probers:

| Network | Peers, links | `--packet-rate` |
|---|---|---|
| `observatory`, mild lag | 1,500, 13,000 | 75,000 |
| `living`, at 40% peer churn an hour | 1,500, 13,000 | 70,000 |
| `hubs` | 1,500, 13,000 | 32,000 |
| `mainnet`, at 40% peer churn an hour | 1,200, 24,000 | 28,000 |
| `dense` | 900, 36,000 | 36,000 |

## The prediction

Replays of real runs gave its constants. The margin for lag follows the release lag, less the quiet lag in quadrature:

| Real run | Release lag, ms | Marker lag, ms | Margin for lag, ms | Ratio |
|---|---|---|---|---|
| 2,500 peers, 8 cores | 6.8 | 6.1 | 4.4 | 1.5 |
| 4,000 peers, 8 cores | 7.7 | 6.2 | 7.1 | 1.6 |
| 6,500 peers, 8 cores | 30.7 | 6.4 | 53 | 1.8 |
| `observatory`, 15 machines | 30.3 | 9.6 | 35 | 1.2 |
| `living`, 15 machines | 20.7 | 9.5 | 26 | 1.4 |

In the third, means of 1.0, 1.33, 1.49, 1.65 and 2.05 deferred samples gave 7.2, 6.7, 6.3, 5.1 and 4.2 ms. A release lag of 6.8 ms also occurs with no queue at all,
so idle time takes samples whatever the prediction, and [episodes](delay-episodes.md) absorb the mildest lag.

## Results

Seconds. The first comparison has two seeds and precedes the later changes below. The second has the final rules and means of three other seeds.
Other parts of the mapper changed between them.

| Network | Before | After | Final | Final, no deferred layer (misses the delay limits) |
|---|---|---|---|---|
| `observatory` | 93.6, 98.3 | 81.5, 84.9 | 82.0 | 80.6 |
| `living` | 127.7, 134.2 | 126.2, 120.3 | 112.1 | 110.1 |
| `hubs` | 160.2, 148.6 | 141.0, 139.5 | 144.0 | 134.1 |
| `mainnet` | 323.5, 306.7 | 282.5, 275.2 | 292.6 | 288.6 |
| `dense` | 363.0, 363.6 | 314.3, 323.0 | 322.5 | 353.1 |

Real processes, one run each, at various steps of this work. All were `good` and met the map conditions.

| Network, hardware | Seconds | Error, ms | Half-width, ms | Coverage | Batches after the proofs |
|---|---|---|---|---|---|
| `stale-crawl`, 8 cores | 86.1 | 1.14 | 4.38 | 98.1% | 0 |
| `observatory` at 5,000 peers, 7 machines | 89.0 | 1.18 | 4.37 | 97.8% | 0 |
| `living` at 5,000 peers, 7 machines | 116.0 | 1.28 | 4.64 | 97.8% | 0 |
| `living` at 6,500 peers, 8 cores | 116.6 | 1.21 | 4.53 | 98.0% | 0 |
| `observatory`, 8 cores, at a lag of 410 ms | 135.8 | 1.39 | 5.08 | 97.8% | 5 |

On the machine of the last row, 1cbd5af took 114.9 s for a half-width of 5.81 ms, and a second run of this work took 126.0 s for 5.04 ms. That run lost about 7 s to
a repeated instant, and needed two rounds of batches after the proofs. A round now takes 0.1 samples more, which was not measured again.

## Single changes

| Change | Effect |
|---|---|
| No samples of candidates that only open batches have shown | `living` 122.4 to 115.3 s, `mainnet` unchanged (five seeds) |
| Overtaken proofs are repeated. Measured together with the preference for opposite directions, and with timing batches until later in a pass | `dense` 357 to 337 s (one seed) |
| Mixed batches | On `hubs` they delayed the proofs by 9 s, and the same samples took about 13 s after them (one seed). A mixed layer has 0.5-0.7 probes for each peer, against 0.8 in a timing batch. |
| The count leaves out refuted links, and samples that the estimator discards | It had been 1.72 on `living` for a true 1.22, which cost two rounds of batches after the proofs |
| Third samples count only beyond the missing second ones | On `hubs`, a mean of 1.68 had given 6.4 ms |

## What failed

- **Narrower bounds.** A lower tail of 2.5% instead of 1.25% gained 6-9% of the width and cost up to 1.1 points of coverage. An offset margin of 2 deviations
  gained 3-6%. That saves about one batch, so coverage kept its slack.
- **No timing batches in the first exclusive pass**, where they refute no false candidate: `living` took 2-9 s longer (six seeds, two packet rates).
- **No deferred role for peers with many undecided pairs:** `hubs` took 3 s longer and `mainnet` 5 s (five seeds). It was not tried at full size, where one
  simulation of `mainnet` suggested that those roles delay discovery by 20 s.
- **Doubting a link whose probe fails after an earlier hit.** At a high degree that is usually an overtaking. `dense` took 341 s, against 317 s without the rule and without waiting for samples in flight.
- **A wrong guess.** The first mixed batches were 1.75 s apart, and the guard's backlog was suspected. The executor had scheduled markers for the ordinary layers too, and they used up the credits.

## What remains

On saturated machines even the windows lag, no batch is mixed, and samples still follow the proofs. Deferred stars inside ordinary layers would cost no layer,
and could save the 10 s of `hubs`. They need a range of levels of their own, and were not built. `dense` and `large` were not run at full size.
