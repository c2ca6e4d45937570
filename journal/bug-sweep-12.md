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

**No fix.** A second frame could give a peer with a lower limit a second second with drops in one sweep, which the exemption forbids. Refusing the sweep
and starting another would keep that rule, but the promises prefer a slower sweep to a refusal.

**Test.** `TestKnownBugLongOutageLeavesTheLowestBudget` (lab/audittest).

## A refusal after many faults (not reproduced)

The [audit](audit-pacing.md#open-faults) kept no scenario for it, and no new attempt was made.
