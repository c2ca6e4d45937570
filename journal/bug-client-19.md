# client-19: a drained prober stayed in the status

**Found by** a model-run tester of the operator's tools.

**Symptom.** With coordinators 40 ms apart, a prober that was drained and stopped was still listed after a leader change.

**Cause.** The leader marked the prober as unsaved at once, but as drained only after the commit. A tick between the two saved it again.

**Fix.** Both marks change after the commit.

**Cost.** None.

**Tests**, failing without the fix: `TestDrainedProberIsForgottenDespiteSlowCommit`.

**On real processes.** The tester's case passes.
