# sweep-2: one peer that closed its connections refused every sweep

**Found by** a model-run tester of the budget (`closing_peer_refuses_sweep.py`, `flapping_peer_voids_all_proofs.py`).

**Symptom.** From the start, such a peer caused `staging_not_supported`. In mid-sweep it voided all second proofs.

**Cause.** It reconnected at once, and so stayed available. Its claim was repeated forever, and flood tests wait while a claim can arrive. In mid-sweep, its
failed renewals kept it a member of every exclusive channel, and it was never staged.

**Fix.** The issuer counts the failed writes of each peer. After 3 in a row over 30 s, the leader disconnects the peer, which is then like any listed peer that
is offline, so no proof is weaker. Failures of a silent prober do not count, nor do those of one that fails at over a quarter of its peers. Flood tests still
wait for the last claim's credit, and up to 75 s of that do not count toward a refusal. If no peer can be tested, the reason names the closed connections.

**Attempts.** The first version also counted writes whose lease ended while others held the credits. At a budget of 3 it disconnected 16 working peers (stress
seed 1119). `TestWritesThatLackCreditsAreNoFailuresOfTheirPeer` fails with that version.

**Tests.** `TestPeerThatRejectsMarkedMessagesCostsOnlyItsOwnLinks` and `TestNetworkThatClosesOnMarkedMessagesIsRefusedWithThatReason` fail without the fix. The
first passed on 8 seeds, and on 2 with reused channels.

**Rerun.** The first case reaches its batches, and the second publishes the expected 390 links.

**Cost.** Simulated sweeps of 100 peers with one such peer took 110 to 155 s. A peer that recovers stays disconnected until the sweep ends or the leader
changes.

**Limits.** If about half of the peers or more behave so, they look like faulty probers and are not disconnected.
