# store-27: a request that spanned a quarantine found saved records absent

**Found by** a developer, from a model-run tester's lead.

**Symptom.** In a test, a member reported an acknowledged key as absent after a quarantine. By the code, a running `/verify` then answers 404 or sees no events,
and a manifest can lack its withdrawal. On real processes with a small map, 1,369 requests across 4 quarantines showed only 200 and 503.

**Cause.** A request checks the read index or finds a manifest once, and its later local reads can reach the empty successor of the store.

**Fix.** After a quarantine in a running process, every local read fails as unavailable until the member has caught up.

**Cost.** Such a member serves no snapshot by number until then. Clients fail over.

**Test.** `TestKeyIsNotAbsentAfterAQuarantine` (`internal/storage/replica`) fails without the fix.
