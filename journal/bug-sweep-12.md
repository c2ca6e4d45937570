# sweep-12: three faults from earlier audits

## Probers without heartbeats move the leadership forever (fixed)

**Found by** an earlier audit, by reasoning ([leadership transfer](leadership-transfer.md)).

**Symptom.** Reproduced with three coordinators in one process, and two connections to each that send only a hello: for 2 minutes, no term lasted 10 s.

**Cause.** A follower counts connected probers, and the leader working ones. So each new leader announced the same shortage, and a follower took over again.

**Fix.** A member that has taken the leadership does not request it again for 5 minutes, unless 6 s pass without an announced shortage. A transfer that helps therefore delays no later one.

**Test.** `TestLeadershipSettlesIfProbersSendNoHeartbeats` (coordinator) fails without the fix. There is no case script.

**Cost.** If the probers start to work during the back-off, but reach only a member that has already tried, the transfer comes up to 5 minutes later.

## A long outage leaves a budget of 3 (open)

**Found by** an earlier audit ([gap frames](gap-frames.md#a-budget-of-3-after-faults)).

**Symptom.** Reproduced in the simulator: all processes are killed for 70 s when the first flood frame arrives. The sweep continues at a budget of 3 instead of 10.

**Cause.** The answer is lost, and the frame expires before any query. Nothing then tells whether the peer dropped a part of it.

**No mapper can prevent it within the exemption.** Take two networks that differ only in that peer's limit: 10 in one, and 3 in the other. The frame is staged, so it has no echo.
Once the answer is lost and the channel has expired, both networks are in the same state, and answer every later query alike. The second has had its one second with drops,
so any further second with over 3 messages to that peer breaks promise 4 there. A mapper cannot tell the two apart, and so must keep to 3 in both until the sweep ends.
The answer cannot be saved before it arrives, so some outage always loses it. A new sweep has a new exemption, but the promises prefer a slower sweep to a refusal.

Three further options were rejected by reasoning. Leaving the peer untested exceeds its limit on links, for which a reachable peer has no exemption. An earlier sweep's result misses a limit that has fallen since.
Frames of rising length would only raise the budget that remains, and would lengthen every sweep.

**Test.** `TestKnownBugLongOutageLeavesTheLowestBudget` (lab/audittest).

## A refusal after many faults (not reproduced)

The [audit](audit-pacing.md#open-faults) kept no scenario for it, and no new attempt was made.
