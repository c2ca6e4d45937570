# client-16: a restart lost the alert for a refusal

**Found by** a model-run tester of the operator's tools, with a real Prometheus.

**Symptom.** A sweep was refused, the leader restarted before the next scrape, and no alert fired. The circuit breaker's rule had the same form.

**Cause.** The rules used counters in the leader's memory.

**Fix.** Both use times from the saved sweep records, which every coordinator exports.

**Cost.** Each scrape reads all sweep records.

**Tests**, failing without the fix: `TestGaugesDescribeRefusalsOfEarlierProcess`, `TestAlertRules`.

**On real processes.** The tester's case passes.
