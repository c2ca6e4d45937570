# client-50: a directory's new second page stayed unread behind an unchanged `ETag`

**Found by** a model-run tester of the directory reader, as a lead. A unit test with a mock server confirmed it; no sweep was run.

**Symptom.** A directory of one page gained a second one that only a header showed. The reader kept reporting no change.

**Cause.** An `ETag` that covers only the body gives 304. The reader's own digest ignored totals in headers too.

**Fix.** The reader omits the `ETag` 30 s after its last full response, and its digest includes the paging headers.

**Cost.** An unchanged directory is downloaded every 30 s during a sweep. A new page can stay unread that long, as in any paged directory.

**Test.** `TestSecondPageIsDetectedBehindUnchangedETag` (`internal/directory`) fails without the fix.
