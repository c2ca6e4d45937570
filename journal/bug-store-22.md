# store-22: a process that `--members` replaced still voted

**Found by** a model-run tester of the fixes of store-16 and store-18.

**Symptom.** c2 moved to A by `member replace`, and then to B by `--members`, while A kept running. c1 restarted with A in `--members`, or on an
empty disk with its original `--members`. In a partition, c0 and B published a map, while c1 and A elected a second leader that lacked it.
The first variant is in 6429855 too. The second is a regression: there c1 waited forever ([store-5](bug-store-5.md)).

**Cause.** `selectAddress` gives the record's address to a member whose configured address is no override, so c1 dials A while c0 dials B.
`applyOwnMove` ignores overrides since [store-18](bug-store-18.md), so A keeps its target and votes. Overrides have no order, and addresses may
differ between members, so the view does not show whether an override is a new process, another route to the same one, or a mistake.

**Fix.** Addresses only route. Each process makes an ordered claim to its name (`replica/claim.go`), which a sufficient set of members stores
before the process takes part. Only the latest claim counts. A process claims only after such a set has answered it, so a wrong `--members`
on one member stops only that member, and store-18 does not return. docs/storage.md has the argument.

A member that has quarantined its store claims nothing in an empty cluster. So two empty members no longer create one beside a corrupt restored member.

**Rejected.** The restart rule after each override brings back store-18. A claim for each data directory is shared by a copy of the directory.
Deleting the move by `--members` leaves no way to move without a quorum, and a changed DNS record has the same effect.

**Tests,** failing in f7c0453: `TestProcessReplacedByConfigurationElectsNoSecondLeader`, `TestProcessReplacedByACopyOfItsDiskDoesNotCount`,
`TestEmptyMembersCreateNoClusterBesideACorruptRestoredOne`, and the search "3 members, outdated addresses", which loses an entry there in three steps.

**Cost.** Each start takes another round of reports, and costs every member an fsync and a round trip without Raft messages. Of three members,
two that restart together both wait until each reaches all others. A member with an outdated address waits for a corrected `--members`.
Upgraded members ignore a member that returns to an earlier release. Frames and the store gain optional fields and a key; no version rises.
