# client-6: a column named region overrode the mapped region

**Found by** a model-run tester of the clients (`region_column_overrides_mapping.py`).

**Symptom.** With `--directory-fields region=continent`, `analyze` removed 13 peers for a region and `what-if` 3.

**Cause.** An attribute file overrode the region through an attribute of that name, and a directory's column became the same attribute.

**Fix.** A selection reads only the peer's region, so stored maps are read rightly too. An attribute file sets that region itself, which also corrects the exports (client-9).

**Cost.** Such a column can be selected only if `--directory-fields` gives it another name.

**Tests**, failing without the fix: `TestOnlyAttributeFileOverridesRegion`.

**On real processes.** The case passes.
