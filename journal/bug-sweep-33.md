# sweep-33: a window just below the two fill rounds was refused late

**Found by** a model-run developer, who followed an earlier lead in the simulator.

**Symptom.** With `--max-window` 25 minutes, a default sweep of 20 peers was refused after 820 s. With a channel expiry of 2 minutes and a window of 29 minutes, it ran for the whole window.
Both refusals were certain once the expiry was measured.

**Cause.** The check took 680 s for each remaining round. That omits the wait from the second seed until the channel is exclusive, and assumes an expiry of 60 s.

**Fix.** It also applies a lower bound from the measured expiry: 10 minutes and two expiries for each round (`Supply.GetMinRemainingWait`). Both sweeps are refused within 10 s of one expiry.

**Limit.** The bound has no time for batches, so that it refuses no feasible sweep. A window that lacks only that time is still refused late. On a simulated network whose sweep takes 1,681 s:

| `--max-window` | 25m | 26m | 27m | 28m | 29m |
|---|---|---|---|---|---|
| Seconds until the refusal, before | 140 | 880 | 1,620 | 1,680 | Published |
| Now | 61 | 117 | 899 | 1,680 | Published |

**Cost.** None.

**Tests** (lab/calibrationtest). `TestWindowBelowTheFillRoundsIsRefusedOnceTheExpiryIsMeasured`, which fails without the fix, and `TestWindowJustAboveTheSweepDurationIsNotRefused`.
