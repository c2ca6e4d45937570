# client-38: the last of several pages passed as the whole directory

**Found by** a model-run tester of the fix of [client-31](bug-client-31.md), on real processes.

**Symptom.** `{"page":2,"per_page":12,"last":true}` gave a `good` map of 12 of 24 peers, which was a regression. `stats.total` beside `num_results` passed too.

**Cause.** Nothing checked for earlier pages, and any number that equalled the entry count passed as a subset.

**Fix.** A page number above the pages read, an offset or a previous URL refuses the document, unless its total equals the entry count. A subset needs a name such as `reachable`.

**Cost.** Joined pages that keep the last page's fields, and have no total, are refused. The reason names the field.

**Test.** `TestLaterPageIsRefused` (`internal/directory`) fails without the fix. The tester's script passes.
