# budget-22: an unmeasured hidden flood limit is taken for 3 (partly fixed)

**Found by** a model-run tester of the maps, and by a model-run tester of the first fix, on real processes.

**Symptom.** With one hidden peer of limit 2, a default sweep lowered its budget to 3 and closed links, instead of being refused. So did a scheduled retry, 135 s after a correct refusal.

**Cause.** The sweep took the lowest budget for safe. The first fix tested it only if the second frame had measured no limit: not after a cancellation, a second hidden limit, an outage, or with `--reused-channels=false`.
A limit below 3 was discarded after 100 s, and a retry tried each origin once, although jitter lets some peers be the first to deliver only a few frames.

**Fix.** Every hidden limit of at most 3, measured or assumed, now requires the [minimum limit test](../docs/calibration.md#limits-below-3) before any batch. That requirement is saved with the latest origins of short echoes, and outlasts the sweep.
A retry sends 64 gap frames from those origins. If none is short, it runs at its full budget, so a network whose peer has left is mapped. A second frame now also has gap frames at a budget of 3, if a fault or cancellation has ended those of the first.

**Rerun.** On real processes, the four reported cases of an untested budget were refused without a closed link: one cancellation, limits of 8 and 2 on two seeds, and limits of 3 and 2.
With a schedule, all three retries that tested again were refused, on two seeds, and no link closed. A fourth was still testing when its run ended.

| Simulated sweeps, of 40 on 20 peers, that closed links | Before | After |
|---|---|---|
| Hidden limits of 8 and 2 | 10 | 8 |
| Hidden limits of 3 and 2 | 15 | 8 |
| 8 and 2, with `--reused-channels=false` | 20 | 17 |
| 3 and 2, with `--reused-channels=false` | 17 | 18 |

**What remains.** No gap frame shows a peer that is on no fastest path from its origin, and `--reused-channels=false` tries few origins: see [budget-5](bug-budget-5.md).
Seeds 0 and 12 of the former expected-to-fail test for limits of 8 and 2 still close links at a budget of 3. They also do so without the peer of limit 8.
`TestKnownBugLowestBudgetClosesLinksOfAMissedPeer` keeps both seeds.

If a gap frame after the second frame sets the budget of 3, that frame's third channel can have expired. The test then sends a third frame, of 3 messages, after the penalty period.
It closes no link, but a peer of limit 2 has drops beyond the exemption: 15 and 16 in the two real runs. `TestKnownBugRepeatedFrameDropsBeyondTheExemption` shows that.
Refusing instead would refuse networks with two usable hidden limits.

By reasoning, a retry can still miss a peer that shows in very few frames, or whose origins have left. If faults end the gap frames of three further frames, the sweep continues untested at 3.

**Cost.** None without a short echo or a fault. Where the budget falls to 3, the first result came after about 850 s on 40 peers, and after 300 s on 16 peers without reused channels (simulated).
A retry has 64 more gap frames, and took over 4 minutes to be refused on real processes. An assumed budget of 3 is still kept for 7 days, even if the true limit is higher.
`TestTruncationFramesCloseNoLink` and `TestExtendedTestFindsTheLowerOfTwoHiddenFloodLimits` simulate longer, so that they still reach the batches.

**Tests** (lab/audittest). `TestLowestBudgetIsTestedBeforeTheFirstBatch` and `TestRetriesFindAnUnusableHiddenFloodLimitAgain` fail at 2b2f35d.
`TestRetryPublishesAfterThePeerWithAnUnusableLimitHasLeft` guards against a lasting refusal. `TestUnmeasuredHiddenFloodLimitOfTwoIsRefused` covers the first fix, but also passes at f838492.
