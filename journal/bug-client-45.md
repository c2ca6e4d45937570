# client-45: pages of common frameworks passed as the whole directory

**Found by** a model-run tester of the fix of [client-40](bug-client-40.md), on real processes.

**Symptom.** A first page with OData's `d.__next` gave a `good` map of 13 of 25 peers. `hydra:next`, a text `offset`, headers such as `Total-Count`, and a URL with `?after=` passed too.

**Cause.** Signs of pages were matched against lists of whole names, and only five `X-` headers were read.

**Fix.** `pagingnames.go` has one rule for fields, headers and query parameters: without its namespace and punctuation, the name consists only of paging words.
The rule only refuses, and follows no new kind of link.

**Measured.** The tester's sweep is refused, with the field's name. So are all of its partial responses but one.

**Still open.** A name with another word passes, such as `?filter[skip]=12`, and so does a new kind of cursor whose value looks like a time. Complete lists have such filters and schedules too.

**Cost.** A complete list that shows no end is refused if it uses such a name for something else. So is a URL with `after=TEXT`, unless a total equals the entry count.

**Tests.** `TestNameOfPagingWordsRefusesPartialDirectory` (`internal/directory`) fails without the fix. `TestKnownBugPageWithUnrecognizedCursorIsAccepted` shows the rest.

**Later.** The patterns were [replaced by a rule](directory-inputs.md#rules-in-place-of-guesses), which closed the rest. `TestPossiblePageNeedsMatchingTotalOrOperatorStatement` has these cases.
