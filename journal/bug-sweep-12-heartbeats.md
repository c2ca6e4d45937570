# sweep-12: probers without heartbeats move the leadership forever

**Found by** an earlier audit, by reasoning ([leadership transfer](leadership-transfer.md)).

**Symptom.** Reproduced with three coordinators in one process, and two connections to each that send only a hello: for 2 minutes, no term lasted 10 s.

**Cause.** A follower counts connected probers, and the leader working ones. So each new leader announced the same shortage, and a follower took over again.

**Fix.** A member that has taken the leadership does not request it again for 5 minutes, unless 6 s pass without an announced shortage. A transfer that helps therefore delays no later one.

**Test.** `TestLeadershipSettlesIfProbersSendNoHeartbeats` (coordinator) fails without the fix. There is no case script.

**Cost.** If the probers start to work during the back-off, but reach only a member that has already tried, the transfer comes up to 5 minutes later.
