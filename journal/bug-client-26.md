# client-26: a misdated snapshot made `trend` panic

**Found by** a model-run tester of the clients, by reading.

**Symptom.** An index out of range, if a new link had survived one step before the misdated snapshot.

**Cause.** The fix of [client-11](bug-client-11.md) discarded the latest rows of the lifetime table, but kept the ages that refer to them.

**Fix.** The ages are discarded too.

**Test.** `TestTrendAcceptsAMisdatedSnapshotAfterANewLinkHasSurvived` panics without the fix.
