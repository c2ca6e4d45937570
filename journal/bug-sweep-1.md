# sweep-1: a prober that cannot work keeps its peers

**Found by** model-run testers of the history, the maps, the storage core and the budget.

**Symptom.** A prober that reached no peer, had a stalled spool disk or had a control round trip of 2.6 s stayed `healthy`. The sweep stalled, was refused or lost links.

**Cause.** The leader judged a prober only by its heartbeats and its scheduling lag.

**Fix.**

| Trigger | Now |
|---|---|
| It reaches none, or only some, of its peers | Other probers serve each such peer as [substitutes](../docs/probers.md#substitutes). The prober keeps dialing, which shows its recovery. Without any connection its state is `no_connections`. |
| Its handshakes succeed, but its requests get no answer | After a lost request, the next connection is usable only once it has answered a ping. |
| Its control path is slow | Its peers move, and its state is `high_latency`. If too few others remain, its leases grow instead. |
| Its spool disk stalls | The submission no longer waits for the spool, so the prober works, and stays `healthy`. Observations share the connection of the heartbeats, so the leader has no separate test for missing ones. |

Taking the whole shard from a prober with failed dials was rejected by reasoning: it would lose the peers that only this prober reaches.

**Failed attempt.** At first, probers reported only failed dials. In 1 of 200 simulated fault runs, a new leader took 17 peers with mute connections for entries
that still awaited their first dial, and the map had 286 of 400 links. Probers now report every failed connection, and again in a new session. That seed and
300 new ones then had all links, without a false link or a drop. So had 30 with reused channels.

**Tests.** Each fails without its part of the fix.

- lab/simulator: `TestOtherProbersServeThePeersThatAProberCannotReach`, `TestSubstitutesLeaveAfterAProberRecovers`, `TestNewLeaderFindsSubstitutesForConnectionsWithoutAnswers`,
  `TestSweepIsRefusedIfOnlyOneProberReachesPeers`, `TestProberWithASlowControlPathIsOffloaded`, `TestProbersWithSlowControlPathsWorkIfNoOthersRemain`
- prober: `TestConnectionAfterALostRequestIsUsableOnlyOnceItAnswers`
- prober/daemon: `TestStalledSpoolDelaysNoObservation`

**Rerun**, without reused channels. Each map was `good` and had all links: `prober_without_peers_keeps_shard.py` (also `--one` and `--mid-sweep`), `blocked_prober_keeps_shard.py`,
`slow_control_path_stalls_sweep.py` (also `--mid-sweep`), and `stalled_spool_disk.py`, which published after 78 s.

**Cost.** The API has two more prober states. An observation can reach the leader before its spool file exists; as before, only an acknowledged one is saved.
`living` at 3,000 peers took a median of 95.6 simulated seconds over three seeds, against 96.0. [map-6](bug-map-6.md) has the cost in dials.
