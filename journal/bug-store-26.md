# store-26: one member's outdated `--members` stopped the two healthy members

**Found by** a model-run tester of the storage core, on real processes.

**Symptom.** c2 moved from A to B, and c1 kept A in `--members`. When the `--members` of c0 changed from B to A, c1 dialed A too. All three answered 503,
or a process at A took the name back. No write was lost.

**Cause.** A changed address counted as changed for every member that had it. That rule is for members that cannot date their own configuration, such as empty ones.

**Fix.** A member records when it has reached the process with the latest claim at a move's address. It then ignores other members' changes for that move.

**Cost.** A return to A by `--members` takes such a member 3 to 15 s ([store-32](bug-store-32.md)). Each move takes one more fsync,
and the store gains an optional field. A member that has never reached B, as on an empty disk, still follows the wrong change until that is corrected ([store-33](bug-store-33.md)) or the move is repeated.

**Test.** `TestPreviousAddressInOneConfigurationDoesNotUndoAMove` (`internal/storage/replica`) fails without the fix. The tester's script passes in all three variants.
