# budget-1: a sweep took over a test of a lower budget

**Found by** model-run testers of the history and of the budget (`raised_budget_skips_hidden_test.py`, `low_budget_sweep_disables_hidden_test.py`).

**Symptom.** A default sweep within 100 s of one with `--budget 5` ran at 10, and closed over 440 of 2,400 links where the hidden peers had a limit of 6.

**Cause.** The saved truncation frames did not record what they had tested.

**Fix.** They record their budget and one tested peer. A sweep takes them over only if its budget is no higher, its roster has that peer, and the results were
not lost. Otherwise it waits for the end of their cooldown, and tests again.

**Tests.** `TestSweepWithAHigherBudgetRepeatsTheTruncationTest` fails without the fix, and passed on 8 seeds with it. The conditions on the roster and on lost
results have no test of their own.

**Rerun.** Both cases end with a budget of 6, no drop outside the exemption and no closed link. The second was extended to 145 s, because its 40 s end during
the wait.

**Cost.** Up to 100 s for such a sweep. The saved state has three more optional fields.
