# sweep-35: an interrupted minimum limit test leaves a budget of 3 for 7 days (fixed)

**Found by** a model-run tester of the fix of [budget-22](bug-budget-22.md), on real processes. That fix caused it, so no release has it.

**Symptom.** A sweep was refused for a hidden limit of 2, and the network recovered. A cancellation and a coordinator outage of 70 s then interrupted the gap frames of the retry.
The budget fell to 3, the log reported a hidden peer with a lower flood limit, and the next sweep kept that budget.

**Cause.** The minimum limit test repeats its frame at a budget of 3. `finishMinLimitTest` saved that budget as a measured limit, which lasts 7 days.

**Fix.** That budget is saved separately, as `AssumedLimit`, and the log gives the true reason. A sweep that starts after the cooldown of the frames discards it.
A pending test is still required, and a measured limit keeps its own value and expiry. Every other caller of `lowerBudget` follows a short echo, so its limit still lasts 7 days.

**Rerun.** On real processes, the same faults lowered the budget to 3 with the new log line. The sweep was cancelled, and one that started 105 s later had a budget of 10.

**Cost.** One optional saved field. As with [sweep-12](bug-sweep-12.md), the interrupted sweep still runs at 3. So does one that starts within the cooldown.

**Test** (lab/audittest). `TestBudgetOfAnInterruptedMinimumLimitTestExpires` fails without the fix, with and without reused channels.
