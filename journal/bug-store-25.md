# store-25: the manual promised that five members wait for only one of two that are down

**Found by** a model-run tester of the storage core. It is in 6429855 too.

**Symptom.** Of five members, c3 and c4 were killed, c2 restarted, and c3 started again. The four running members answered 503 until c4
started. docs/storage.md said "Waits for one", which holds only if c3 was paused or cut off.

**Cause.** The manual was wrong. c2 and c3 have both restarted, so only two members are recovered, which is no majority.

**Why the code stays.** The wait is required for safety. A write may be on c2, c3 and c4 alone, and both restarted disks may be old, which
is a tolerated minority. The four running members cannot tell that from intact disks without such a write, and only c4 has it.

**Fix.** The table in docs/storage.md states the real wait and its reason. The behavior is unchanged, so the tester's script still waits.

**Test.** `TestTwoRestartedMembersOfFiveWaitForTheFifth` runs that schedule. With a rule that accepts the reports of any three other
members, it loses the committed write.

**Cost.** The documented availability is lower. Replacing the fifth member or `--trust-disk` on intact disks ends the wait, as before.
