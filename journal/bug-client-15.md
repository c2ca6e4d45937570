# client-15: a cut-off coordinator masked the alerts about maps

**Found by** a model-run tester of the operator's tools, with a real Prometheus.

**Symptom.** The alert for a drop from 120 to 58 links did not fire, and that for a replaced withdrawn map went on.

**Cause.** A member without a quorum exports its last map, and the rules took the maximum over all members.

**Fix.** The rules leave out members that are not ready.

**Cost.** None.

**Tests**, failing without the fix: `TestAlertRules`.

**On real processes.** The tester's case passes.
