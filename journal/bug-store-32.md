# store-32: a member never followed a return to its configured address

**Found by** a model-run tester of the fix of [store-26](bug-store-26.md), on real processes. It is a regression, and in no release.

**Symptom.** c2 moved from A to B, and returned to A by `--members`. A member that had kept A, or a disk from that time, dialed B forever.

**Cause.** A confirmed move made the member ignore all overrides. A true return and another member's outdated file give the same override.

**Fix.** The member stays at B while the process with the latest claim answers there. Otherwise it alternates between both addresses until it finds that process.

**Cost.** It changes address after 3 s without a connection, or 15 s with another process. So until an outdated override is corrected ([store-33](bug-store-33.md)), a restart of B can take that much longer,
and a process at A can take the name while B is down, if a sufficient set of members has A in `--members`.
While B runs, a member whose `--members` did not change stays there, and the changed ones wait. Stop B, or use `member replace`.

**Test.** `TestUnchangedMemberFollowsAReturnByConfiguration` (`internal/storage/replica`) fails without the fix. The scripts of this bug and of store-26 pass.
