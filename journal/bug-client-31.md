# client-31: a full page with `count` equal to `limit` passed as the whole directory

**Found by** a model-run tester of the fix of [client-24](bug-client-24.md), on real processes.

**Symptom.** `{"offset":0,"limit":20,"count":20}` gave a `good` map of 20 of 40 peers.

**Cause.** Any total marked a full page as the last, but `count` is often that of the page.

**Fix.** A bare `count` is no sign of the last page. Totals may have commas.

`stats.total` and `"last": false` passed too. A flag beside the entries that denies the last page, the first page or completeness now refuses the document.
A total counts in a summary object, and in any object that also has the page's entry count. A crawler's summary can count more peers than it lists,
so that total is ignored if the document shows its end, or if another of its numbers, such as `reachable`, equals the entry count.

**Cost.** A complete list whose `stats.total` counts something larger, and that has neither sign, has the same bytes as a page, and is refused. The reason names the field.
A page without any conventional sign cannot be told from a whole list.

**Tests.** `TestFullPageWithoutSignOfEndIsRefused` and `TestSummaryTotalOrFlagOfPartialListIsRefused` (`internal/directory`) fail without the fix.
`TestCompleteListWithSummaryOrFlagIsAccepted` has documents that must pass.
