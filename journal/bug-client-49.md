# client-49: three small faults of exports and the API

**Found by** a model-run tester of request histories (`client_faults.py`).

| Symptom | Cause | Fix | Test, which fails without the fix |
|---|---|---|---|
| A table without rows lacked the reason of a withdrawal. | The reason is a column. | Such a CSV file ends its header with `withdrawn: REASON`. A Parquet file has the reason in its metadata. | `TestTableWithoutRowsStatesWithdrawal` |
| `until=...35.1Z` selected a map of 35.946. | Every time was truncated to seconds. | An `until` with a fraction is exact. | `TestPeriodIncludesBothEnds` |
| A 416 had a text body, and the map's file name and digest. So had a 412 for `If-Match`. | `http.ServeContent` wrote them. | They take the path of all other errors. | `TestFailedRangeOrPreconditionIsJSONError` |

**Rejected.** A CSV row with only the reason would count as a pair, and so would a comment line in most readers.

**Cost.** The CSV file of a withdrawn map's empty table has one more column, so a program that reads several files must match columns by name.
