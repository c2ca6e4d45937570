# geth-14: an alternate address replaced a calibrated node

- **Found by** a model-run tester of the clients and connectors.
- **Symptom.** One node's links were given to another.
- **Cause.** A prober moved to the second address of an id without a new identity test.
- **Fix.** Each prober pins the node key of an entry for the sweep. The leader does not.
- **Tests.** `TestEntryKeepsItsNodeKeyDuringSweep`.
- **Rerun.** The script was not rerun.
- **Cost.** A node that changes its key under one id is unreachable for the rest of the sweep.
- **Open.** An id lists the enodes of two nodes, the first goes offline, and a restarted or newly assigned prober dials the entry. The map can give the second node's links to that id. Expected to fail: `TestKnownBugRestartedProberAcceptsAnotherNodeForEntry` (geth/devp2p).
