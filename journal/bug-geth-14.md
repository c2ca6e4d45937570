# geth-14: an alternate address replaced a calibrated node

- **Found by** a model-run tester of the clients and connectors.
- **Symptom.** One node's links were given to another.
- **Cause.** A prober moved to the second address of an id without a new identity test.
- **Fix.** The leader keeps only the addresses with the node key that an id first had in the sweep's saved roster, so no prober learns another. Each prober also pins the key.
- **Tests.** `TestEntryKeepsItsPeerKeyAcrossLeaders`, `TestEntryKeepsItsNodeKeyDuringSweep`, and on real nodes `TestRestartedProberDialsNoOtherNodeForEntry`, in which the other node got marked transactions without the fix.
- **Rerun.** The script was not rerun.
- **Cost.** A node that changes its key under one id, or whose first listed key is stale, is unreachable for that sweep.
