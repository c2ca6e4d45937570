# store-29: an old disk overrode a correct `--members`

**Found by** a developer, from a model-run tester's lead.

**Symptom.** Of two members, c1 moved to B and back to A. Both restarted with A in `--members`, c0 on a disk from between the moves.
On real processes c0 dialed B, and neither was ready after 20 s.

**Cause.** A member takes a move from a process that it has not dialed only if that process is certainly not replaced. One of two cannot know that after a restart.

**Fix.** A later move is also taken if it leads back to the configured address, which an empty disk would dial too.

**Cost.** None.

**Test.** `TestOldDiskLearnsOfAMoveBackToTheConfiguredAddress` (`internal/storage/replica`) fails without the fix. The case passes on real processes.
