# test-1: tests that were weakened, or pass by timing

Found by a model-run review of the history. Partly fixed.

## Done

- `TestBudgetHoldsAtPeersThatJoinOrGainLinks` runs with exclusive channels again.
- `TestLifetimesEqualTruth` has a tolerance of 10% again. The estimate is 1.181 h, and the truth 1.084 h.
- Of the two cases that `6614ff4` removed, the expiry of 63.5 s passes: `TestKeepersThatExpireBeforeAPauseLeaveNoFalseLink`.
- The expiry of 68 s passes: `TestKeepersThatExpireDuringAPauseLeaveNoFalseLink`. One stable link was withheld for a changed delay. All of its samples before
  the instant were from open batches, where a hidden relay was probably faster. Since the fix of map-8 each link has an exclusive sample on each side.
- The changes since `6429855` are [reviewed](test-change-review.md).
- The 17 `TestKnownBug` tests of `internal/lab`, `internal/leader` and `internal/sweep` logged the same symptoms in two runs.

## Open

- The assertions that `aba4bc4` dropped and the refusal that `5910c88` replaced (map-16) were not restored.
- `8327fcf`, `9539e1b`, `a9c4e12`, `9a26ee9`, `bb8ff74` and `8d02d39` were not reviewed.

The nondeterminism of `TestBudgetHoldsOnRandomFaultSchedules` is fixed: see [test-4](bug-test-4.md).
