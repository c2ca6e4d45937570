# store-33: a replaced process regained its name during a restart of its successor

**Found by** a model-run tester of the storage core, on real processes of `2b2f35d`.

**Symptom.** Of five members, c4 moved from A to B, and A kept running. c0 started with B in `--members`, once with A, and with B again. The others kept A.
When B later stopped for 6 s, A became ready, and B did not until another `member replace`. No write was lost.

**Cause.** The change of c0 to A is an override, which lets the other members follow a return to A ([store-32](bug-store-32.md)). Only a new move removed it.
So long after the correction they dialed A whenever B was down, and a member on an empty disk dialed only A.

**Fix.** An override has a revision, which members merge by its maximum. An odd one means revoked (`replica/revocation.go`).

- A member revokes an override when its `--members` changes away from that address.
- Any member revokes it when all report that they reach the latest claim at B. That covers a correction on an empty or old disk, or before the upgrade.
- A member whose own `--members` changed to A, or that has reached the latest claim there, ignores the revocation. It renews the override at its start,
  and on a report with that claim. So an outdated B cannot undo a true return to A.

**Cost.** A revocation or renewal takes one fsync on each member, and pauses Raft for one round trip. The view and the report each gain an optional field; no version rises.
Members of `2b2f35d` neither apply nor renew a revocation, so during an upgrade use `member replace` to return to A.

**What remains.** While c0 still has A, that is the address that changed last, and the members cannot tell it from an intended return. A can then take the name while B is down.
The same holds if c0 was corrected on an empty or old disk, until all members have run together for about a second.
Once A has the name, correcting c0 alone does not return it to B ([store-35](bug-store-35.md)).

**Tests.** `TestReplacedProcessDoesNotRegainItsNameAfterACorrectedConfiguration` (`internal/storage/replica`) fails without the fix.
`TestReturnByConfigurationAppliesBeforeAndAfterACorrection` covers the renewal. With the tester's script, B is ready 1 s after its restart and A is not.
That also holds after a correction on an empty disk, in a mixed cluster, and before a rolling upgrade. The scripts of store-26 and store-32 pass.
`TestKnownBugReplacedProcessRegainsItsNameByAnOutdatedConfiguration` is expected to fail, and shows A serving while c0 still has A. Its symptom is absent if c0 is corrected first.
