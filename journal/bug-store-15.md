# store-15: `member replace` with the wrong name ended the quorum

**Found by** a model-run tester of the operator's tools.

**Symptom.** With one of three members down, `member replace` named the running follower. It succeeded, the correction got 503, and a
restart with the right `--members` had no effect.

**Cause.** The leader did not check who would remain. An unchanged address in `--members` does not override a move, and must not: it is
what an outdated configuration looks like.

**Fix.** The leader refuses a new address unless the other members that are connected to it are a majority, or all of them. A member can
still fail after a wrong move, so docs/storage.md now has the steps to undo one without a quorum.

**Tests.** `TestMoveThatWouldEndTheQuorumIsRefused` fails in 6429855. `TestWrongMoveIsUndoneWithoutAQuorum` runs the documented steps.

**Rerun.** `operator-wrong-member-address.py` passes: the move gets 400, with the name of the missing member.

**Cost.** With a bare majority, a lost member must be started or replaced before a running one is moved.
