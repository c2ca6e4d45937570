# Restarting one of three members while another is dead

Fences lost acknowledged writes, and were [removed](exhaustive-restart-search.md).

## Problem
The [restart rule](restart-rule.md) needed both other members' reports. One dead coordinator and one clean restart halted
the cluster, including `backup` and `member replace`.

## Options
Only the last was built.

| Option | Result |
|---|---|
| Commit "C is fenced out" to the log | A and C could commit the end of the fence without B. B's report would then be outdated, and a rolled-back A would trust it. It needs a special quorum for one entry. |
| A stopping member leaves its final position with both others | A restarts with B, writes, is rolled back, and restarts with C's outdated copy. It also does nothing for a crash. |
| Shrink the Raft configuration to two | A rolled-back disk has the old configuration, and the return of C again needs B to know first. |
| **A ignores C until B releases it; B records that outside the log** | Needs no leader and no new frame kind, so members of the previous release can take part. |

## The cost
While A may restart from B's report alone, A and C must not work without B. No rule gives both. So a fence turns "C is cut
off, then B fails, then C returns" from available into waiting. Our first idea, to fence at every disconnection, would have
halted the cluster whenever a partition moved from one member to another. A fence is free if C's process is gone, or A is
about to stop, because a start needs B anyway. For mere silence we wait 30 s, which was not tuned.

## What failed
With real processes, `kill -9 C; kill A` still halted the cluster: A stopped before it saw C's connection close. The
in-process test had waited for the disconnection. A stopping member now queries both others first.

With the message filter removed, 30 seeds of `TestRandomFaultsWhileMembersAreDown` still passed, and only the scripted test
failed. The filter and the witness's condition therefore have direct tests.

## Measurements
One run on three one-core virtual machines, with a program that wrote 16 KiB values directly to the store: a rolling upgrade
from format version 1, four power losses of all machines and, while one member stayed dead, a clean restart and a rolled-back
disk. Writes resumed while it was dead. None of 3,725 acknowledged writes was lost, and the three stores ended equal. A single
member on a fourth machine kept 5,645 of 5,645 through the same power losses.

## Five members
A member that starts from a majority's reports abstains in the next term, so a leadership transfer to it deposed the leader
and then failed. It now keeps polling, and the last report ends the abstention. If a member is dead, the candidate discards
the first vote that it receives in place of its own. Fences were not extended to five members: two disks may be old there,
so one witness is not enough.
