# client-24: a total beside nested entries is ignored

**Found by** a model-run tester of the clients.

**Symptom.** `{"data":{"total":40,"peers":[...]}}` with 20 entries gave a `good` map of 20 of 40 peers, in 2 of 2 runs.
`result.total`, `data.peers.totalCount`, `hits.total.value`, `recordsTotal`, `total_rows` and `totalSize` passed too.

**Cause.** Without a page field, `checkLastPage` accepted a total only at the top level or under `meta` and the like, and under a short list of names.

**Fix.** A total counts in every object that encloses the entries, and in the metadata of such an object. Its name is composed of a word for a count and a noun
for entries, which includes the names in `--directory-entries`. Two more signs of a partial document were missing: a `Content-Range` header, and a page with
exactly `limit` entries and no total.

**Cost.** A complete document is refused if such a field counts something larger, or if it happens to fill its `limit`. The reason names the field.
A total under a name without any of these words still passes.

**Tests.** `TestTotalAboveEntryCountIsRefused`, `TestFullPageWithoutSignOfEndIsRefused` and `TestContentRangeAboveEntryCountIsRefused` fail without the fix.
