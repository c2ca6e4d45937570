# budget-22: an unmeasured hidden flood limit is taken for 3 (partly fixed)

**Found by** a model-run tester of the maps, on real processes.

**Symptom.** With one hidden peer of limit 2, a default sweep lowered its budget to 3 and closed links, instead of being refused. So did a scheduled retry, 135 s after a correct refusal.

**Cause.** A gap frame showed the peer, but jitter gave the second frame another path. The sweep then assumed the lowest budget without testing it.

**Fix.** At least 16 gap frames on the third channel of the second frame now follow, from the origins that showed the peer. A short echo on that channel proves a limit below 3, and refuses the sweep.
Of 40 simulated sweeps, 2 closed links at a budget of 3 before this change, and none after it. Two others miss the peer altogether: see [budget-5](bug-budget-5.md).

**What remains.** A limit below 3 is discarded after 100 s, and the test of a retry can miss the peer. Keeping it for 7 days, like other limits, would refuse every sweep for a week after the peer has left, because no test can show that it has. That was not built.
A budget of 3 also stays untested if a full frame measures it, if a gap frame after the second frame sets it, or with `--reused-channels=false`. An assumed budget of 3 is kept for 7 days, even if the true limit is higher.

**Cost.** 16 gap frames at a budget of 3, only after an unmeasured short echo: by estimate 25 s to 3 minutes.

**Tests.** `TestUnmeasuredHiddenFloodLimitOfTwoIsRefused` (lab/audittest) has those 2 seeds. `TestKnownBugRetryForgetsAnUnusableHiddenFloodLimit` shows the retry.
`TestKnownBugUntestedLowestBudgetClosesLinks` has hidden limits of 8 and 2, with which a model-run tester of the fix saw links close on real processes, as after one cancellation.
The first test also passes at f838492: its seeds showed the bug only beside the fixes of budget-19 to budget-21.
