# client-54: a complete directory is refused for a header such as `X-Per-Page`

**Found by** a model-run tester of the fix of [client-45](bug-client-45.md), on real processes. No release has it.

**Symptom.** `X-Per-Page: 12` counted as page 12, and `X-Middleware-Next: 1` as a cursor.

**Cause.** That fix took any first word of a header for a vendor's name.

**Fix.** A lone `page`, `next`, `more`, `after` or `total` counts only after a paging word or `WP`. Names such as `X-Total-Nodes`, `next_index` and `?after=yesterday` still refuse a complete list: see [client-47](bug-client-47.md).

**Test.** `TestHeaderThatOnlyEndsInAPagingWordIsNoSign` (directory).
