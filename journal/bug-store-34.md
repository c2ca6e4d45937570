# store-34: a member with an outdated `--members` waits until that is corrected (open)

**Found by** the developers, as a cost of [store-22](bug-store-22.md).

**Symptom.** c2 moves from A to B by `--members` alone, without `member replace`, or a restore has voided that move. c1 starts with A.
Of three members, c1 is not ready, and logs that it waits for c2, until its `--members` has B. The other two serve, and no write is lost.
A member also waits if its own `--members` changed to a wrong address after the last `member replace`, or if it reaches no current member at all.

**Cause.** After a start, one of three members needs a report of both others, and counts only a process that it has dialed itself.
Members share only the addresses from `member replace`. Counting a process that connects to c1 is no remedy, because a replaced process does that too ([store-1](bug-store-1.md)).

**Attempt.** Each report listed the addresses at which its sender reaches the latest claims, and a member without such a connection dialed those.
In this bug's test c1 then caught up. Of the tests of configurations and replaced processes, `TestProcessReplacedByACopyOfItsDiskDoesNotCount` failed, because it requires this wait.
The exhaustive search and real processes were not run. The change was left out for these reasons, which are arguments and not measurements:

- An address in `--members` is valid only on its own machine. It can be a tunnel, a private name or, as in the fault harness, a proxy for one pair of members.
  A member cannot tell an outdated address from a correct one during a partition, so every partition would move members to routes that nobody configured for them.
- It must therefore also return to its own address, in turns. That rule caused [store-33](bug-store-33.md).
- One member's wrong address would spread to members with a correct one. Now a process takes a name only if a sufficient set of members is configured to dial it.

**To avoid it,** move members with `member replace`, and update every `--members` before a restore.

**Test.** `TestKnownBugMemberWaitsAtAnAddressThatOnlyConfigurationReplaced` (`internal/storage/replica`). It also requires that the other two commit, and that the correction ends the wait.
