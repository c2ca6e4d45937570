# client-30: a region of `#N/A` ends its row, and `ticket #12:` ends an opt-out line

**Found by** a model-run tester of the fix of [client-25](bug-client-25.md), on real processes.

**Symptom.** The row lost its later columns, so 3 of 3 peers that had opted out by an alternate address were dialed. The line `ticket #12: ID` excluded nothing.

**Cause.** Any `#` at the start of a region began a comment, which was a regression. A ticket number was recognized only before a space or a separator.

**Fix.** A spreadsheet's error value is no comment, and a `#` inside the region of a complete row cuts off nothing. A ticket number may end in punctuation.

The header `id,address,peer # total,client` also made every row invalid, a last name `AS #` became `as`, and the opt-out line `a1 #12` excluded the id 12 too.
`quoteHeader` now reads past a `#` if a required column or the rows' field counts need it, or if it ends the line. A ticket number is neither an id nor a port.

**Cost.** Three forms have two readings. A last header name `peer # total` is `peer` with a comment, as documented. `peer #12` excludes the id 12, and
`HOST #1 was HOST` both hosts, because a missed opt-out is the worse error.

**Tests.** `TestNumberSignHidesNoOptOut`, `TestNumberSignInHeaderNameIsData` and `TestTicketNumberOptsOutNoPeer` (`internal/directory`) fail without the fix.
The tester's script passes.
