# budget-18

**Found by** a model-run tester of the clients.

**Symptom.** An opt-out by host ends when a crawl has only another row of that id.

**Cause.** The history keeps only the latest addresses, and only of aliased ids.

**Fix.** The history keeps each address under which the list has matched an id, up to 1 MiB in all, until the list no longer names it.

**Tests**: TestOptOutOutlastsItsRowUntilTheListOmitsIt.
