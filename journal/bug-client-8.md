# client-8: the page showed stale state

**Found by** a model-run review, in a browser.

**Symptom.** After a loss of quorum the page forgot a withdrawal that it had shown, and findings of the latest map lacked `unconfirmed`. After a reset,
the old graph stayed under the new snapshot 1. `snapshot=latest`, a first date without a map, and an attribute name with `=` were refused.

**Cause.** While the list failed, the page used its cached manifests as if they were current. The graph was cached by number.

**Fix.** The page keeps every withdrawal by checksum, marks all manifests `unconfirmed` while the list fails, and keys its caches by checksum.
A term is split at the `=` that follows a known attribute name, in the API and the commands too.

A notice with 127 undecided links beside 137 uncertain ones was not traced. By reading, the first counts only links between listed peers.

**Cost.** After a restore that undoes a withdrawal, an open page shows it until it is reloaded.

**Tests**, failing without the fix: `TestCachedSnapshotsAreUnconfirmedAndKeepSeenWithdrawal`, `TestOtherSnapshotWithSameNumberReplacesGraph`,
`TestPageAcceptsReferencesOfCommands`, all in Chromium, and `TestAttributeNameCanContainEqualsSign`.
