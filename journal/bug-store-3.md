# store-3: a killed member joined a restored cluster and lost its last write

**Found by** a model-run tester of the operator's tools.

**Symptom.** A withdrawal was the only write after a backup. After SIGKILL, a disk with that write joined the restored cluster and was
overwritten. After SIGTERM it stopped with an error, as promised.

**Cause.** The hello had the applied position, which is written without an fsync. After the kill it equalled that of the backup.

**Fix.** The hello has the end of the log, which is synced before any acknowledgement. So has the check of [store-4](bug-store-4.md).

**Test.** `TestCrashedMemberWithOneLaterWriteStops` fails in 6429855.

**Rerun.** `old_disk_loses_last_write.py` passes.

**Cost.** A disk also stops if its only later entry was never committed, because it cannot tell.
