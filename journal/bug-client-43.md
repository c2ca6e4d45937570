# client-43: `gossipmap observation` and the Go client dropped the id

**Found by** a model-run tester of request histories (`client_faults.py observation_id`).

**Symptom.** The command printed no `id`, and `ID()` of the observation `ID~2` returned `ID`.

**Cause.** The fix of [client-33](bug-client-33.md) put the id in a wrapper that only the server had.

**Fix.** `Observation` has the field `SavedID`, which the API sets and `ID()` prefers. The client's signatures are unchanged.

**Cost.** None. CBOR omits the field, so stores, spool files, evidence and the control protocol keep their bytes.

**Test.** `TestConflictingObservationHasItsOwnID` (`internal/serve/api`) now also uses the Go client, and fails without the fix.
