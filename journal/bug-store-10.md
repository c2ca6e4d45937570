# store-10: a disk that filled during a transfer was not reported

**Found by** a model-run tester of the storage core (`full_disk_during_transfer.py`).

**Symptom.** The member never reported `disk_full`, and the leader repeated the transfer every second. It did so after an I/O error too.

**Cause.** The received tables were written to the bare file system, without the store's handling of a full disk and of write errors.

**Fix.** They use the store's file system. A full disk blocks the transfer, also at the creation of its directory, and any other failed write stops the process.

**Cost.** The partial files stay until there is space or the member restarts. Meanwhile the member is paused as on any full disk, so it sends no vote or report.

**Tests**, in `internal/storage/replica`, both failing without the fix: `TestFullDiskDuringTransferIsReported`, `TestWriteErrorDuringTransferStopsTheMember`.

**Rerun.** The member reported `disk_full`, and logged one ENOSPC in 30 s.
