# budget-10: the claims of several ids exceed a low budget (open)

**Found by** a model-run tester of the budget (`claims_exceed_low_budget.py`).

**Symptom.** A peer with four ids gets 5 messages in a second under `--budget 3`. Each id has its own connection, so nothing is dropped.

**Cause.** Only a stored message shows that two ids are one peer, so every id gets its claim at once. The beacon and a presence message can share that second.

**Attempts.** Two designs were worked out, and neither was built. Sending only `budget` claims a second in all takes 55 minutes for 10,000 ids at a budget of 3,
while a generation of claims is valid for 11 to 45 s. A peer has four prober slots, so it would suffice to pace the ids with a single connection, and to keep
the beacon and presence messages apart from them. That is about one id a second at a budget of 3, and so also needs claims that outlast their generation.

**Tests.** `TestKnownBugClaimsOfFourIDsExceedTheLowestBudget` is expected to fail. The variant with aliases that are listed again together was not tried.

**Rerun.** Still 5 messages.
