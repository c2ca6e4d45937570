# store-16: a move back to a running process lost a published map

**Found by** a model-run tester of the fixes of moves and restores.

**Symptom.** c2 was moved by `--members` alone, and `member replace` later returned the name to the old process. That process elected a
lagging follower, and a published map was gone.

**Cause.** A process compared addresses to guess whether another had had its name. A move by `--members` leaves no record, so the move back
looked like a repetition, which was exempt from the restart rule. [store-18](bug-store-18.md) and a part of [store-19](bug-store-19.md) were wrong guesses too.

**Fix.** The process compares no address: every new move of its name makes it apply the restart rule. The leader records no new move for a repetition.

**Rejected on paper.** An exemption that the leader writes into the move. The leader's own address in `--members` can be outdated too.

**Test.** The search "3 members, return after reconfiguration" of `TestExhaustiveSearch` starts after such a move. Without the fix it loses a
committed entry in three steps: pause c0, elect the new process, move back.

**Rerun.** The set-up of `store2-move-back-loses-writes.py` now fails, because the check of store-19 refuses the move while the follower lags. A copy
that continues after the refusal keeps the map. In a copy without the lag the move succeeds, nobody is elected until the killed leader returns, and
the withdrawal is kept. The cases of store-1, store-3 to store-6 and store-15 give the results that their journal files state.

**Cost.** A first `member replace` with a member's current address makes that member ask for reports again.
