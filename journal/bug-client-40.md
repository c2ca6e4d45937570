# client-40: later pages still passed as the whole directory

**Found by** a model-run tester of the fix of [client-38](bug-client-38.md), on real processes.

**Symptom.** `{"start":12,"limit":12,"isLastPage":true}` gave a `good` map of 12 of 24 peers, which was a regression. A chain that started at a later offset,
and a page with `Link: rel="prev"`, passed too.

**Cause.** Only the body of the last page was checked for earlier pages, and only for a few names.

**Fix.** `checkFirstPage` checks the page at which the reading starts, with one rule for its fields, its query and its headers.

**Measured.** Of 342 generated documents and URL chains, 2b2f35d treats 105 wrongly and the fix 13, all among those 105. The tester's sweep is refused.

**Still open.** Those 13 have the bytes of a whole list: `"page":1` of a server that counts from 0, and a previous page or offset of 0, which also means none.
So have an offset of 1, and an `offset` or `prev_cursor` without any other sign of pages. Refusing them would refuse complete directories.

**Cost.** A complete list without a total is refused if it has a `start` or `from` of another meaning, from 2 to 9,999,999, beside a sign of pages,
or a `prev` link relation to an earlier crawl. So is a URL with `page=2`, an offset or a cursor. The reason names the field.

**Tests.** `TestDocumentWithEarlierPageIsRefused` and `TestURLMustNameFirstPage` (`internal/directory`) fail without the fix.
`TestKnownBugAmbiguousLaterPageIsAccepted` shows the rest.

**Later.** The patterns were [replaced by a rule](directory-inputs.md#rules-in-place-of-guesses), which closed the rest. `TestPossiblePageNeedsMatchingTotalOrOperatorStatement` has these cases.
