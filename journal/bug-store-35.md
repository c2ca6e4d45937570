# store-35: a corrected `--members` has no effect once the replaced process has regained its name (open)

**Found by** a model-run tester of the fix of [store-33](bug-store-33.md), on real processes, in 5 of 5 runs. `2b2f35d` behaves the same.

**Symptom.** The last member moves from A to B by `member replace`, and A keeps running. c0 starts with B in `--members`, and then with A.
B is down for 8 to 20 s, so A takes the name. The operator corrects c0 to B, and stops A. The members whose `--members` never changed still dial A 35 s later.
Of five members, B is not ready. Of three, none is, because the restarted c0 waits too. No write was lost.

**Cause.** `confirmMove` (`replica/members.go`) sets `Superseded` on a member that has only followed the override, so `selectLatestAddress` ignores its revocation.
It also clears `Confirmed`, so the member no longer alternates between the addresses. Both fields are stored.

**No fix was attempted.** The same rule keeps an outdated B from undoing an intended return to A, and the members receive the same reports in both cases.
Alternating while A is down might recover, but could also give the name to a replaced B. No time remained before the release to test such a change of the membership rules.

**Recovery**, on real processes, one run each unless stated:

| Members | Action after A has taken the name | Result |
|---|---|---|
| 3 | `member replace` with B, then correct c0 and stop A | All are ready within 1 s |
| 3 | Correct c0, stop A, and restart c1 with B (2 runs) | All are ready after that restart |
| 3 | Correct c0, and restart c1 with B while A runs | The same |
| 3 | Correct c0, stop A, and restart c1 unchanged | None is ready after 35 s |
| 3 | Correct c0, then `member replace` while A runs (2 runs) | Refused, because c0 acknowledges no writes |
| 5 | Correct c0, then `member replace` with B, before or after A stops | All are ready in about 1 s |
| 5 | Correct c0, stop A, and restart c1, c2 and c3 with B | All are ready after those restarts |

If c0 is corrected before B goes down, all are ready as soon as B is back.

**Test.** `TestKnownBugCorrectionIsIgnoredAfterAReplacedProcessRegainedItsName` (`internal/storage/replica`) is expected to fail, and showed the symptom in 40 of 40 runs.
It then restarts c1 with B, and requires every write, including one acknowledged while A had the name.
