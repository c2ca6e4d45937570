# client-5: directories were misread silently

**Found by** a model-run tester of the clients (`paged_directory_is_truncated.py`, `directory_rows_are_misread.py`).

**Symptom.** A directory ended at an empty page, or at its first page for most signs of paging. A row whose first value starts with `#` vanished. An empty field between spaces shifted the later ones. The output of `directory --json` was read back with other attribute names.

**Cause.** Each was a guess that the reader made without saying so.

**Fix.** Only 16 empty pages in a row end a chain, and the last page is still checked for other signs. Those now include cursors, page counts, arrays of links, headers, and a total above the entries. A row with two readings is skipped and counted, and is an error in an attribute file. `attributes.` is removed from a field's name, and `--json` prints an address with its own description as its own row.

A row that starts with `#` in the id or address column stays a comment, as documented. The signs of paging are a list of names, so an unknown one still passes.

**Cost.** A server that gives every page a successor gets 15 more requests for each reading.

**Tests**, failing without the fix: `TestEmptyPageDoesNotEndDirectory`, `TestEverySignOfFurtherPagesIsRefused`, `TestAmbiguousRowIsCountedAsSkipped`, `TestPrintedDirectoryIsReadBackUnchanged`.

**On real processes.** Both cases pass.
