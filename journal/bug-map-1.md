# map-1: a false map after a restore or the loss of the store

**Found by** model-run testers of the maps, the budget and the history.

**Symptom.** A `good`, verified map had 13 false links and 13 false absences. Opted-out peers got messages, and the budget was exceeded.

**Cause.** The cluster assigned a sweep ID again. A prober that reconnected after that sweep had started saw no change of its scope, and
kept the lost sweep's address for each peer index.

**Fix.** The control protocol identifies a sweep by its ID and its start time in nanoseconds, which every stored record already has.

| Identifier | Where it survives | Treatment |
|---|---|---|
| Peer indexes and batches | Prober | Discarded when the ID or the start time changes |
| Connections, updates, anomalies and the clock origin | Heartbeats | The leader ignores them unless the start time is that of its sweep. It used to apply updates and anomalies without any comparison. |
| Observation IDs | Prober, spool, and then the new store | On an empty store, batch IDs start from 1 again, and a new leader would load the lost sweep's observation as evidence. A check now accepts none whose epoch precedes the prober's entry into the sweep. The spool of an earlier process has another incarnation. |
| Grant IDs of another store | Prober | The set of used grants includes the sweep's start time |
| Grant IDs after a failover | Prober | Grants without messages are not saved, so a successor assigned their IDs again. The prober ignored the new grant, and a late answer could end it. Each executor now skips 2^32 IDs. |
| Channels | Peers | Unchanged: a restored or empty store draws a new cluster id |

**Tests.** Each fails without its part of the fix, except the last, which calls a new function.

- `TestLateProbersDiscardThePeersOfALostSweepWithTheSameID` (lab/simulator) had 8 false links and 59 false absences. A first version, whose probers
  returned 1 s after the start, passed without the fix: they took the beacon for another cluster's, and the back-off emptied their shards.
- `TestSweepWithTheSameIDAndAnotherStartHasOtherPeersAndGrants` (prober)
- `TestObservationOfALostSweepWithTheSameIDsIsNoEvidence` and `TestNewLeaderReusesNoIDOfAnUnsavedGrant` (leader/execute)
- `TestReportsAboutAnotherSweepWithTheSameIDAreIgnored` (leader/fleet)

**Rerun.** `restore_stale_probers.py`: 200 links, none false and no false absence. The budget's `restore_reuses_sweep_id.py`: no dial of an opted-out
peer, and no drop. The history's: 400 of 400 links.

**Cost.** The control protocol is version 6.

**Not covered.** A store that is rolled back without `restore`, as by `--trust-disk` on a copied disk, keeps its cluster id and so reuses channels.
The documents exclude that use.
