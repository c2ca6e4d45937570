# budget-7: opt-outs failed

**Found by** model-run testers of the clients and of the budget (`opt_out_by_host_misses_alias.py`, `opt_out_line_is_ignored.py`).
bug-sweep-7.md has the third part, a cut-off prober that kept dialing.

**Symptom.** A peer that had opted out by host was probed under its alias as soon as a crawl lacked the row with that host. Lines with a range, a wildcard,
an attached comment or a byte order mark excluded nothing, and gave no error.

**Cause.** The history of aliases had ids but no addresses. Any text is a valid id, so no line was ever invalid.

**Fix.** The history keeps the last addresses of each aliased id, up to 4 MiB. They come from each reading, its opted-out rows included, and from the roster at publication.
A field that is meant as hosts but is no address or CIDR network is an error that names its line. Attached comments, quotation marks and byte order marks are removed.

**Cost.** One more write for a reading or a map that changes such an address. A list with such a line now refuses sweeps until it is corrected.

**Tests**, failing without the fix: `TestOptOutByAddressOutlastsItsRow`, `TestOptOutLineExcludesItsPeerOrIsRefused`.

**On real processes.** Both cases pass.
