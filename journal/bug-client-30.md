# client-30: a region of `#N/A` ends its row, and `ticket #12:` ends an opt-out line

**Found by** a model-run tester of the fix of [client-25](bug-client-25.md), on real processes.

**Symptom.** The row lost its later columns, so 3 of 3 peers that had opted out by an alternate address were dialed. The line `ticket #12: ID` excluded nothing.

**Cause.** Any `#` at the start of a region began a comment, which was a regression. A ticket number was recognized only before a space or a separator.

**Fix.** A spreadsheet's error value is no comment, and a `#` inside the region of a complete row cuts off nothing. A ticket number may end in punctuation.

**Not changed.** A header name with ` # `, or a last one that ends in ` #`, must be quoted.

**Test.** `TestNumberSignHidesNoOptOut` (`internal/directory`) fails without the fix.
The tester's script passes.
