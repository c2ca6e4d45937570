# sweep-21: a sweep under fast clocks made the schedule skip two slots

**Found by** a model-run tester of the budget fixes (`budget2-fast-sweep-skips-slots.py`).

**Cause.** Its record counted once its slot was within one interval.

**Fix.** The schedule ignores records that start over 15 s in the future.

**Tests.** `TestSweepUnderFastClocksServesNoLaterSlot` fails without the fix.

**Rerun.** The sweep of 00:00 starts, and the next is due at 06:00.

**Cost.** Clocks that step back to before the start of a sweep can repeat its slot.
