# budget-11: a restart with a lower budget kept the old one

**Found by** a model-run tester of the budget (`restart_ignores_lower_budget.py`).

**Symptom.** After a restart with `--budget 4`, the running sweep went on at 10.

**Cause.** A resumed sweep used only the settings of its record.

**Fix.** A leader resumes a sweep at the lower of the two budgets. The calibrator saves the lowest, so a later leader cannot raise it above what was tested.

**Tests.** `TestResumedSweepKeepsTheLowestBudgetOfItsLeaders` fails without the fix.

**Rerun.** At most 2 messages a second, and the status shows a budget of 4.

**Cost.** A budget that `sweep start` set above the coordinators' also falls at a leader change. A batch that was released before the restart still spreads at
its old size. The saved state has one more optional field.
