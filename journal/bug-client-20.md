# client-20: a dead prober's dial errors stay in the status

**Found by** a model-run tester of the operator's tools.

**Symptom.** 45 s after a sweep had ended, `gossipmap_dial_errors` still counted 14 or 16 errors of a prober that had stopped and was drained.

**Cause.** The sum included the last report of every known prober.

**Fix.** It includes only the responsive ones.

**Test.** `TestDialErrorsOfAnUnresponsiveProberAreNotCounted` (leader/fleet) fails without the fix.

**Rerun.** `operator-stale-dial-errors.py`: 0 errors.

**Cost.** None.
