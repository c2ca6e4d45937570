# store-24: one disk loss during an upgrade left all members waiting

**Found by** a model-run tester of the storage core. It is a regression of [store-23](bug-store-23.md), and in no release.

**Symptom.** In a rolling upgrade from f7c0453 or 6429855, only c0 had claimed its name when it lost its disk. c1 and c2 then ran the
new release on intact disks. All three were connected and answered 503, also after a restart of all, until one start with `--trust-disk`.

**Cause.** Processes that start together admit each other only if one disk has the latest claim of its name, or no name has a claim
(`mayClaimFirst`). The only claim was that of the lost disk.

**Fix.** A member may also claim first if no process has claimed its name, its store is not empty, and its log has the term of the latest
restore (`isUnclaimedStore`). Only an earlier release writes such a log. It had this right until it stored another member's claim, which says
nothing about its own name. All senders must still reach the same processes. Once every name has a claim, the rule has no effect.

**Rejected.** The same rule without the restore's term. A restore voids all claims, so replaced processes that know only its announcement
would admit each other, as in store-23. `TestUnclaimedNamesAfterARestoreAdmitNoReplacedProcess` fails with that variant.

**Tests.** `TestMembersRecoverFromDiskLossDuringAnUpgrade` (three and five members, with and without an earlier restore) and
`TestExhaustiveSearchDuringAnUpgrade` fail without the fix. Run once to depth 7, the search found no violation in 255,428 states.
Both start all members on the new release; neither has a replaced process.

**Rerun.** The tester's script passes on real processes, twice from each release.

**Cost.** None in speed or format. Until every name has a claim, a full set of replaced processes that reach only each other can
admit each other although they know another name's claim. They already could if they knew none.
