# client-31: a full page with `count` equal to `limit` passed as the whole directory

**Found by** a model-run tester of the fix of [client-24](bug-client-24.md), on real processes.

**Symptom.** `{"offset":0,"limit":20,"count":20}` gave a `good` map of 20 of 40 peers.

**Cause.** Any total marked a full page as the last, but `count` is often that of the page.

**Fix.** A bare `count` is no sign of the last page. Totals may have commas. A total in an unrelated object such as `stats.total`, and `"last": false`, are still not recognized.

**Test.** `TestFullPageWithoutSignOfEndIsRefused` (`internal/directory`) fails without the fix.
