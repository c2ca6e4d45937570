# client-37: a `#` in a region still ended a CSV row, and hid an opt-out

**Found by** a model-run tester of the fix of [client-30](bug-client-30.md), on real processes.

**Symptom.** The row `"a","HOST","zone #A","ALTERNATE",""` lost its later columns, and 3 of 3 peers that had opted out were dialed. So did a region `#n/a` and an
address `#N/A`. `ticket #12:a` excluded nothing, and a full page with `peer_count` passed as the whole list.

**Cause.** `removeRowComment` saw neither quotes nor empty last fields, and the opt-out list saw only what it left.

**Fix.** A quoted value has no comment, and a value directly after its separator is data. If a comment still covers the column of an id or address,
the whole row is compared with the opt-out list. Only a count named `total`, `found` or the like marks a full page as the last.
A spreadsheet's error value such as `#n/a` also keeps the later columns if a space follows each separator (`TestSpreadsheetErrorKeepsColumnsAfterSpace`).

**Cost.** In `HOST #old,slow`, `slow` is the next column. A complete list that fills its `limit` and has only `peer_count` is refused.

**Test.** `TestNumberSignInRegionKeepsLaterColumns`, `TestOptOutMatchesAfterAnyNumberSign` and `TestFullPageWithoutSignOfEndIsRefused` (`internal/directory`) fail without the fix.
