# budget-18

**Found by** a model-run tester of the clients.

**Symptom.** An opt-out by host ends when a crawl has only another row of that id.

**Cause.** The history keeps only the latest addresses, and only of aliased ids.

**Fix.** Open: there was no time for an attempt.

**Tests**: TestKnownBugOptOutEndsWithRowOfSameID.
