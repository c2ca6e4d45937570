# sweep-22: a prober whose writes are reset stalls the sweep

**Found by** a model-run tester of the prober fixes, on real processes.

**Symptom.** One of four probers had its peer connections reset on writes over 100 bytes. Four sweeps still ran after 240-285 s, against 79 s for the control.

**Cause.** The prober's next dial and ping succeed at once, so its connection was never missing for long enough to get a substitute, and it stayed the preferred sender.
The failed writes could also be blamed on the peer, which was then disconnected.

**Fix.** A connection that is lost three times counts as missing, and its prober is the last sender, until it has had no loss for 2 minutes.
No peer is blamed for the writes of a prober that has just lost many connections.

**Test.** `TestOtherProbersServeThePeersWhoseConnectionsResetOnLargeRequests` (lab/simulator). Four of its five cases reached the time limit, and one was refused with a wrong reason.

**Cost.** A peer that itself closes connections is also dialed by the other probers, two more at a time. The prober's state stays `healthy`.
