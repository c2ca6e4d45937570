# Combining the samples of a link

## Problem

The winsorized mean ignored the skew of jitter and clamped negative results to 0. Links of 0 ms are shortcuts for every path.

## Result

Simulated sweeps, seed 11. Cells are median error in ms / error of the broadcast time.

| Estimate | `demo` | `triangles` | `noisy-links` |
|---|---|---|---|
| Winsorized mean, clamped | 0.80 / +0.2% | 5.20 / -12.8% | 21.3 / -74% |
| Posterior mean, with a prior on positive delays | 0.70 / -0.3% | 4.39 / -3.3% | 16.7 / +20% |
| **Posterior mean, raised below one deviation** | 0.71 / -0.3% | 4.54 / -6.9% | 16.0 / -1.1% |

The prior on positive delays raised the error under heavy synthetic lag from 44 to 78 ms. The broadcast time of `noisy-links` is
sensitive to the threshold: a value 25% lower gave -15%.

## Mistakes

- Relating a peer's two connections only by its echo of the release. A permanent origin echoes that to one prober, and all its
  links were up to 3.3 ms too short. Only runs without jitter showed it.
- A fixed solver tolerance. Without jitter the solver stopped before it had moved both legs of a peer together: 7 of 40 small
  simulated maps covered under 95%, and none with a tolerance that follows the noise.
- A threshold for changed delays above the largest residual on one side of the instant. One reopened link disabled the test.
  A cap of 0.02% of the links instead withheld 21 real links of a lagging run.

## Cost

`BenchmarkFullSize/Estimate` on 32 cores, three alternating runs: 0.67-0.74 s and 176 MB allocated before (120 batches), 0.41-0.51 s and
143 MB after (60 batches). A million links take 1.8-1.9 s and allocate 950 MB. The gain is mostly parallelism: on one core the times are 2.5 and 2.0 s.
With queue waits, a real full-size estimate takes 1.0-1.1 s on 32 cores and 1.1-3.5 s on 8.
