# client-22

**Found by** a model-run tester of the clients.

**Symptom.** A complete directory was refused.

**Cause.** Any cursor counted as a further page, and skipped CSV rows were not counted.

**Fix.** Backward and echoed cursors are accepted, and skipped rows count towards a total.

**Tests**, failing without the fix: TestCursorOfLastPageIsAccepted, TestSkippedRowCountsTowardsTotal.
