# budget-12: a restarting prober disabled the circuit breaker

**Found by** a model-run tester of the budget fixes (`budget2-restarting-prober-disables-breaker.py`).

**Cause.** For 38 s after a change among the probers, no peer counted as lost. The breaker took that for a recovery.

**Fix.** A change excuses no loss that was counted before it, or that has lasted for 76 s.

**Tests.** `TestRestartingProberDoesNotDisableTheCircuitBreaker` fails without the fix.

**Rerun.** The breaker trips 72 s after the loss.

**Cost.** None.
