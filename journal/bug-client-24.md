# client-24: a total beside nested entries is ignored

**Found by** a model-run tester of the clients.

**Symptom.** `{"data":{"total":40,"peers":[...]}}` with 20 entries gave a `good` map of 20 of 40 peers, in 2 of 2 runs.
`result.total`, `data.peers.totalCount`, `hits.total.value`, `recordsTotal`, `total_rows` and `totalSize` pass too.

**Cause.** Without a page field, `checkLastPage` accepts a total only at the top level or under `meta` and the like. `totalPattern` lacks the last four names.

**Open.** No fix has been tried. `TestKnownBugTotalBesideNestedEntriesIsIgnored` shows it.
