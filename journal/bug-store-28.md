# store-28: a stalled backup download delayed a quarantine

**Found by** a developer, from a model-run tester's lead.

**Symptom.** In a test, a member with a read error did not replace its store while a backup's reader was stalled. The API ends a stalled write after 30 s.

**Cause.** The store closes after its last user, and `Backup` was a user while it was blocked in a write.

**Fix.** `Backup` reads the store into a pipe, which closes when the store fails.

**Cost.** One more copy of a backup's bytes in memory, 32 KiB at a time.

**Test.** `TestStalledBackupDoesNotDelayAQuarantine` (`internal/storage/replica`) fails without the fix.
