# budget-17

**Found by** a model-run tester of the clients.

**Symptom.** A date or version in the opt-out list stopped the coordinator.

**Cause.** It counted as an incomplete address, and start-up validated each line.

**Fix.** A date or version beside a name is accepted, and so is an incomplete address of that form. An invalid line refuses only sweeps.

**Tests**, failing without the fix: TestOptOutLineAcceptsDateOrVersion, TestInvalidOptOutLineFailsReadingButNotStartup.
