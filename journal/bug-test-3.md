# test-3: the documents contradicted each other

**Found by** a model-run review, which listed twelve contradictions. They have no test.

| Subject | Resolution |
|---|---|
| Exceptions to the budget, and drops at hidden peers | The promise keeps its one exemption, and the README states that it is for each connection. The rest are known issues. |
| Keepers that reused channels admit, and delay coverage | The promises stay. map-16 and map-11 are fixed, and map-29 is a known issue. |
| `max_false_links` | Links are withheld first. |
| Restoring one member or all, and the reports that a restart awaits | Both pages follow the code. |
| Upgrades | Coordinators one at a time, and all processes between two sweeps. |
| `exclusion_failed` | Only for a reachable peer that relays a reused channel. |
| Running out of accounts | A refusal. Without `--rpc-url`, every sweep is refused. |
| Tests of hidden peers | Calibration tests their flood limit. |
| Drops on `dense` | Its counters were not read. |
