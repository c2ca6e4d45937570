# map-11: delay bounds miss the links of hubs

**Found by** a model-run review, on real processes.

**Symptom.** With 20 hubs and 4,000 leaves, the bounds of a `good` map covered 93.9% of the delays, and 89.7% in simulation. With 3 hubs, 300 leaves and machines
that handle 8,000 packets a second, they covered as little as 58%.

**Causes.** Each sample of recorded simulations was compared with the truth, by hub, direction and class. A hub is the source of about 99% of its samples, so an error in the time of its
echo is in all of them, and in no residual. There were three such errors.

| Cause | Evidence | Fix |
|---|---|---|
| The queue of a wave differs between the hub's echo and its sinks'. A hub echoes in the same phase of each wave, so the backlog fit does not see that. | Median errors of -10 to +14 ms for a hub's links, at a backlog of 5 to 10 ms | Samples of a hub's links in waves get a margin of 3 times the releases' lag beyond jitter. |
| The solver stopped before it had moved the error that a hub's legs share. Hundreds of equations make the diagonal large, and only the priors act in that direction. The error draws stopped early too. | A hub's links were 3.2 ms too low, at a stated deviation of 0.35 ms. After the fix: 1.5 and 1.0 ms. | The tolerance shrinks by the ratio of the mean link count to that of the largest hub. |
| Many samples share one echo, so many periods of `findEpisodes` had length 0. Without residuals they counted as the quietest. | A jitter of 0.01 ms for a true 2 ms, and bounds of up to 8 s | A period without residuals is left out. |

The factor 3 comes from the worst of the first runs, with 4,000 packets a second: coverage was 31% without the margin, 66% at a factor of 1.2, and 97% at 2.5.
Links with one sample in the opposite direction then still missed, so they get the margin too.

| Simulated | Coverage before | After | Median half-width before, after |
|---|---|---|---|
| 3 hubs, 300 leaves, 8,000 packets a second, seeds 0-5, replayed | 59.7-100% | 99.8-100% | |
| 4 hubs, 1,000 leaves, 40,000 packets a second, replayed | 92.9% | 99.3% | |
| 20 hubs, 4,000 leaves | 89.7% | 98.0% | 5.4 ms after |
| `hubs` at 1,000 peers | 98.1% | 98.3% | 5.0, 5.2 ms |
| `supernodes` at 800 peers | 97.8% | 98.2% | 5.3, 5.5 ms |

The lowest of 42 replayed maps of 2 to 10 hubs, at 1,000 to unlimited packets a second, has 98.5%.

**Tiny maps.** The miss did not reproduce. All 240 new simulated maps covered at least 95%: 100 of 8 peers, and 140 of 14 peers with half of them hidden, 40 of those with reused channels.
A link with a single exclusive sample still keeps the estimate of a faster hidden detour, inside bounds that cover both ([delay-episodes.md](delay-episodes.md#tiny-maps)).

**Cost.** Under 1,000 links a sweep takes no deferred samples, so the bounds of a hub's links are wide if waves lag: 28 to 39 ms on average in the first row, where they were 14 to 26 ms.
Five of those six maps are now `degraded` for imprecise delays. The estimates there are no better than before. The solver needs more iterations on a map with hubs.

**Tests.** `TestDelayBoundsCoverLinksOfHubs` was the expected-to-fail test. `TestFitStatesTheErrorOfTheLegsOfHubs` and `TestEchoesThatSamplesShareGiveNoQuietPeriod` fail without their fixes.
