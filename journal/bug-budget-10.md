# budget-10: the claims of several ids exceed a low budget (fixed)

**Found by** a model-run tester of the budget (`claims_exceed_low_budget.py`).

**Symptom.** A peer with four ids got 5 messages in a second under `--budget 3`. Each id has its own connection, so nothing was dropped.

**Cause.** Only a stored message shows that two ids are one peer, so every id got its claim at once. The beacon and a presence message could share that second.

**Fix.** A peer accepts four prober connections, which bounds its claims. Below a budget of 6, the beacon waits for claims in flight, and claims wait while an untested peer has more than one message in its window.
A peer can have four connected ids only if each has a single connection. At a budget of 3, such ids get their claims two at a time, after the flood tests of the previous two.
The count of connections is the leader's latest, so two connections of one peer that are replaced within that second could still add a claim.

**Cost.** None from a budget of 6. At 3, ids that only one prober reaches are tested two at a time.

**Tests.** `TestClaimsOfSeveralIDsStayWithinALowBudget` (lab/budgettest) fails without the fix in 3 of its 18 cases, all at a budget of 3. `TestClaimsOfFourIDsFitTheLowestBudget` (sweep/calibrate) was the expected failure.
