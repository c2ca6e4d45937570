# store-9: a truncated table was not quarantined

**Found by** a model-run tester of the storage core (`truncated_table.py`).

**Symptom.** After a table was truncated under a running member, downloads failed while `/readyz` answered 200.

**Cause.** The read ended with EOF, which is neither a device error nor a checksum mismatch.

**Fix.** A positioned read that ends early is corruption, because Pebble reads only ranges that it has written.

**Cost.** None. A single coordinator stops, as after any other corruption.

**Test.** `TestTableTruncatedWhileOpenIsRepaired` in `internal/storage/replica` fails without the fix. Its first version passed
without it: that truncated the table during the start, where EOF was already corruption.

**Rerun.** The member quarantined its store and served the evidence again.
