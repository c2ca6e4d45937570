# client-41: an opted-out id with a space was dialed beside a label, brackets or a note

**Found by** a model-run tester of the fix of [client-39](bug-client-39.md), on real processes.

**Symptom.** With `id=relay one`, `[relay two]` and `relay three (ticket #12)`, a sweep dialed all 3 peers.

**Cause.** A line was split into candidate names, but no splitting can show where an id with delimiters ends.

**Fix.** `optOutIndex` searches the list's text for each such id, as whole words. An occurrence inside a longer listed id does not count. Every earlier match still holds.

**Measured.** Of 168 generated lines, 2b2f35d treats 72 wrongly and the fix none. A sweep with the tester's list dials only the other 9 peers.

**Cost.** A note outside a comment excludes a peer whose id it contains, as it already did for ids of one word.
Reading 125,000 such ids and 12,500 lines took 3.2 s of CPU instead of 2.1 s, in one run.

**Tests.** `TestIDWithSeparatorsOptsOutInsideAnyText`, `TestIDInsideCommentOrLongerNameDoesNotOptOut` and `TestUnlistedIDWithSeparatorsOptsOutItsAlias`
(`internal/directory`) fail without the fix.
