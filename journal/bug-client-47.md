# client-47: a complete directory was refused if its first page had a `prev` link

**Found by** a model-run tester of the fix of [client-40](bug-client-40.md), which caused it.

**Symptom.** `?page=1` with a `prev` link to `?page=1&per_page=12` was refused, and so was `?use_cursor=true`.

**Cause.** Any other URL counted as another page, and any value of a name that ends in `cursor` as a cursor.

**Fix.** A link that repeats the URL's page number and other parameters names the same page. `true` is no cursor. Both cases give 24 of 24 peers again.

**Still open.** A first page is refused if it has a `prev` cursor, or a `prev` link to another position (`since_id`, or `page=0` from `page=1`), and nothing shows that it is the first.
A later page has the same bytes, so accepting it would restore client-40. The refusal names the cause; download the entries to a file.

**Tests.** `TestCompleteDirectoryWithSimilarNamesIsAccepted` (`internal/directory`) fails without the fix. `TestKnownBugOnlyPageWithPreviousCursorIsRefused` shows the rest.

**Later.** The patterns were [replaced by a rule](directory-inputs.md#rules-in-place-of-guesses), which closed the rest. `TestPossiblePageNeedsMatchingTotalOrOperatorStatement` has these cases.
