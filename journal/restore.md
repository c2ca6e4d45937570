# Numbers and terms after a restore

## Problem
A backup with snapshot 1 was restored after snapshot 2 had been published, and 2 was issued again with other bytes. A member
on an earlier disk then served the old manifest. Two restores of one backup also used the same terms, so Raft could not tell
their logs apart.

## Options
Only the last was built.

| Option | Defect |
|---|---|
| Skip a fixed count of numbers | A second restore of the same backup skips to the same number. |
| Ask the operator for the highest number | The answer was on the lost disks, and a wrong one is silent. |
| Ask the probers | They need not survive either. |
| A random number | It can be below one that a reader has seen. |
| Add the seconds since the backup | Shorter numbers, but existing backups record no time. |
| **Continue from the Unix time** | Ten digits, and gaps. |

A sweep takes more than a second, so every number is at most the Unix time of its publication, in every history. If the clock is
behind at a later restore, the numbers can decrease, but they repeat only if it falls on the few seconds that an earlier history
used: four for each day of it.

The term comes from the same second. Members are restored separately, so they cannot share a random history ID; but the restart
rule makes all adopt the highest term. Each member recognizes the restore by the jump of the term in the log, and records the
position before it. A disk whose applied position lies between the two is refused. It is stopped instead of quarantined and
rebuilt, because it may hold the only copy of the lost maps and the operator should know.

## What failed
A restored member first kept its new term unless it found a leader. Restoring the former leader's disk during the election then
paused a healthy cluster's schedule. The condition is now a running majority.
