# store-4: a later disk overwrote the restored members

**Found by** model-run testers of the operator's tools and of the storage core.

**Symptom.** Two of three members were restored, and the third kept a disk with later writes. It was elected and overwrote both, without
any message.

**Cause.** A restore was recorded only when the first entry of the restored cluster was applied. By then the restart rule had made the
later disk the target of all members.

**Fix.** A restored store is undecided until it has seen a running majority or the reports of all members (`decideRestore`). Without such
a majority, nobody takes a target from an undecided report. The decision enters the view of [store-1](bug-store-1.md), and each member
checks its log against it before it stores it or adopts its term. So the member that stops is unchanged, and can continue the original
cluster. Of different backups the oldest defines the restore, so a member with a later one stops too.

This also covers the lead that members with newer writes did not stop beside one restored member when no majority was running.

**Tests.** `TestLaterDiskStopsAtTheFirstStartOfARestore`, `TestDiskThatARestoreStoppedCanContinueTheCluster` and the search
"3 members, restores" of `TestExhaustiveSearch` fail in 6429855.

**Rerun.** `restore_beside_later_disk.py` passes. `old_disk_overrides_restore.py` shows that c2 stops and that c0 keeps the backup's data,
but exits with 1: it expects no withdrawal, and gets one with the reason "x". Its control gets the same in 6429855, where the trigger gives
"after the backup".

**Cost.** The restored cluster waits until the stopped member is started empty. One restored member stops all members with later writes
if no majority is running, as when one of the other two has just restarted. The error says how to keep those writes.
