# client-33: the observation `ID~2` stated the id `ID`

**Found by** a developer, from a model-run tester's lead.

**Symptom.** `GET /v1/observations/1-1-p0~2` had the right content, but the `id` of the other observation, `1-1-p0`.

**Cause.** The handler derived the id from the content.

**Fix.** It states the id under which the observation is saved.

**Cost.** None.

**Test.** `TestConflictingObservationHasItsOwnID` (`internal/serve/api`) fails without the fix.
