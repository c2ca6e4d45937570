# store-24: one disk loss during an upgrade left all members waiting

**Found by** a model-run tester of the storage core. It is a regression of [store-23](bug-store-23.md), and in no release.

**Symptom.** In a rolling upgrade from f7c0453 or 6429855, only c0 had claimed its name when it lost its disk. c1 and c2 then ran the
new release on intact disks. All three were connected and answered 503, also after a restart of all, until one start with `--trust-disk`.

**Cause.** Processes that start together admit each other only if one disk has the latest claim of its name, or no name has a claim
(`mayClaimFirst`). The only claim was that of the lost disk.

**Status.** Open. `TestKnownBugDiskLossDuringAnUpgradeBlocksAllMembers` shows it.
