# client-9: faults of attribute uploads and exports

**Found by** a model-run tester of the clients (`queued_attribute_upload_gets_400.py`, `control_character_in_attribute.py`, `small_api_and_export_faults.py`).

**Symptom.** A valid upload got 400 after 10 s in the queue. A control character in an attribute blocked GraphML. An oversized body got 400, unlisted IDs gave no warning, and an export ignored an overridden region.

**Cause.** The read timeout ran while the request waited for a slot. GraphML applied its rule for IDs to all text.

**Fix.** The timeout starts with the slot. Only an ID fails GraphML; other text gets U+FFFD, as does NUL in CSV. An oversized body gets 413, and a header counts the unlisted IDs. client-6 has the region.

**Cost.** None.

**Tests**, failing without the fix: `TestQueuedUploadHasItsOwnReadTimeout`, `TestUploadReportsSizeAndUnlistedIDs`, `TestControlCharacterInAttributeBlocksNoTextExport`.

**On real processes.** All three cases pass.
