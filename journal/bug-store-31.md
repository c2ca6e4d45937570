# store-31: the remedy for an unintended restore set aside the only copy of a write

**Found by** a developer, from a model-run tester's lead.

**Symptom.** c0 and c1 had a withdrawal that c2 lacked. c0 was restored, all restarted, and c1 was paused before the announcement, so only c2 stopped.
After the steps in its error, the cluster served without the withdrawal, on real processes. The moved directory of c1 still had it.

**Cause.** The remedy assumed that every member that still runs has accepted the restore, and so has no later write.

**Fix.** The error names the restored term, and only members that show it lose their directories. A member adopts that term only after it has checked its log.

One restored disk still stops an intact majority that restarts beside it. That is the cost of [store-4](bug-store-4.md): it looks like an intended restore with forgotten directories.

**Cost.** One `member list` for each running member.

**Test.** `TestRemedyOfAnUnintendedRestoreKeepsTheDiskOfAnIsolatedMember` (`internal/storage/replica`) follows the error's text, and fails without the fix. The case passes on real processes.
