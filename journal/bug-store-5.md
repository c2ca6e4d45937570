# store-5: after a move, a member waited forever at an old address

**Found by** model-run testers of the operator's tools and of the storage core.

**Symptom.** A member with an empty disk, or one that was down during `member replace`, never caught up. One that replayed the log
switched to an obsolete address, and stayed there even if its `--members` was right.

**Cause.** Addresses came only from applied entries. A member needed the address to receive the entry, and an old entry replaced a newer
address. That `--members` had changed after a move was recorded only on the disk that was lost.

**Fix.** The view of [store-1](bug-store-1.md). Moves are ordered, so a replay never lowers one. Each move carries the addresses to which
any member's `--members` changed afterwards, so the others return that fact to an empty disk. A member also takes moves, and nothing else,
from a process that it has not dialed, since all its addresses may be outdated.

**Tests.** `TestEmptyMemberFindsMembersThatHaveAllMoved`, `TestMemberThatMissedAMoveFindsTheMovedLeader`,
`TestEmptyMemberKeepsAConfiguredAddressThatFollowedAMove` and both searches with moves in `TestExhaustiveSearch` fail in 6429855.
`TestUpgradeKeepsTheAddressesOfMovedMembers` opens stores that the programs of 6429855 wrote after three moves.

**Rerun.** All six cases pass: `empty_disk_after_move.py`, `member_missed_replace.py`, `log_replay_disconnects_leader.py`,
`empty_disk_revives_address.py`, `moved_member_then_corruption.py` and `obsolete_address_after_disk_loss.py`.

**Cost.** If one member's `--members` changes back to the address from before a move, every member that still has that address follows.
Another `member replace` corrects it.
