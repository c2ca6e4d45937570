# store-19: `member replace` still ended the quorum

**Found by** a model-run tester of the fixes of moves and restores.

**Symptom.** With one of three members out, three moves were accepted and stopped the others: a repetition whose address the follower spelled
differently, a move of the leader to its outdated own address, and a wrong move beside a member with a full disk. With two members any wrong move did.

**Cause.** The check of [store-15](bug-store-15.md) counted connections, and skipped what looked like a repetition in the leader's status.

**Fix.** Every call first writes an empty entry, and counts the members that acknowledge it. With two members the new process must also complete a
handshake. If the check fails, no move is recorded; the call then succeeds only if the member is already at that address. A member's
status takes its own address from the view.

**Tests.** `TestMoveOfTheLeaderToItsOutdatedAddressIsRefusedWithABareMajority`, `TestMoveIsRefusedWhileAConnectedMemberCannotWrite` and
`TestMoveOfOneOfTwoMembersRequiresAProcessAtTheAddress` fail without the fix, as does `TestRepeatedMoveWithAnotherSpellingKeepsABareMajorityAvailable`.

**Rerun.** `store2-move-check-gaps.py` passes with each of its three flags.

**Cost.** One more write for each move. A refusal takes 3 s. A running member of three cannot be moved while another is catching up.
