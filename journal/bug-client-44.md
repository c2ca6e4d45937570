# client-44: a repeated start or cancellation of a sweep ran again

**Found by** a model-run tester of request histories (`client_faults.py repeated_write`).

**Symptom.** After lost responses, one `sweep start` left three refused sweeps, or failed beside its own running sweep. `sweep cancel` cancelled the sweep and failed.

**Cause.** The leader admits the latest request ID again ([store-2](bug-store-2.md)), because the first attempt may have had no effect. These two writes were not idempotent.

**Fix.** The first admission of a request also saves the ID of the latest sweep, and whether it runs. A repetition is admitted only if no other write has followed, so a later
sweep without a schedule slot is its own, and is returned. A repeated cancellation succeeds if its sweep ran at the first admission and is now cancelled.
The rules of admission are unchanged.

**Cost.** One optional field in the admission record, and no new store version. An attempt that an earlier release admitted is repeated as before.

**Test.** `TestRepeatedSweepRequestReturnsFirstResult` (`internal/coordinator`) fails without the fix.
