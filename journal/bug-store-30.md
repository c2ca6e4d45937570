# store-30: earlier releases opened an upgraded store

**Found by** a model-run tester of the storage core, on real processes.

**Symptom.** `6429855` and `f7c0453` served the stores of `f838492`, against the manual. After `6429855`, the next rolling upgrade had no quorum until its last step.

**Cause.** Claims were added without a new store version. An earlier release left them in place, and they then rejected the members that still ran it.

**Fix.** The store has version 4, which all earlier releases refuse. Its contents, backups and frames are unchanged.

**Cost.** The directory is `store-v4`, and a return to `f838492` needs a backup too. A store that was already downgraded keeps its claims, so upgrade its cluster all at once.

**Test.** `TestStartRenamesAStoreOfVersionThree` (`internal/storage/replica`) fails without the fix. On real processes `6429855` refuses the store,
and rolling upgrades from all three releases are ready after each step.
