# sweep-6: sweeps waited for the canaries without a bound

**Found by** a model-run tester of the maps (`endless_sweep.py`, `endless_sweep_short_expiry.py`).

**Symptom.** Sweeps ran until `--max-window`, and the refusal blamed the budget.

**Cause.** Publication waits for the canaries. They were postponed forever if the map could not be completed, and restarted forever if most peers expired them
before the renewal.

**Fix.** If they have not passed, and the map has not advanced for six channel lifetimes, the sweep is refused with the cause. Time without a leader or in a
back-off does not count.

**Tests.** `TestSweepWhoseCanariesNeverPassIsRefusedWithThatReason` fails without the fix. It has the restarts; only the first case covers the postponement.

**Rerun.** Without reused channels, the cases are refused with `insufficient_evidence` after 424 s and 483 s. With them, a simulation of the second network
publishes all 160 links.

**Cost.** None for a sweep that advances.
