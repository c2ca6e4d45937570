# sweep-15: An alarm did not move the next scheduled start

Found by a model-run tester of the operator's tools. After the alarm of a requested sweep, `next_sweep_at` stayed at the slot.

**Cause.** The leader kept its decision until it was due. A late retry could also delay the early start of the next slot.

**Fix.** Each new sweep invalidates the decision, and an early start precedes a later retry.

**Tests.** `TestAlarmOfARequestedSweepAdvancesTheNextStart` and `TestRetryDoesNotDelayTheEarlyStartOfTheNextSlot` failed before.

**Rerun.** `operator-alarm-keeps-late-start.py`: 23:48:40.

**Cost.** None.
