# budget-60: a joiner makes two fills share a second (fixed)

**Found by** seeded simulations of [outages](standing-grant.md), in a run without faults: 1 of 255 seeds with 50 or 80 peers and 20% peer churn an hour.

**Symptom.** 15 messages in one second on one link, and 5 drops, during the fills.

**Cause.** A joiner lacks the previous head, so it relays only the head of a fill frame. That head ends with the release. Its neighbors echoed the release early, and relayed the body
64 ms after the wave that the leader had measured. The next frame followed 0.997 s later.

**Fix.** A prober reports a body that follows its release, and the spacing counts from that echo too. It moved the next frame of that seed by 73 ms, and the drops were gone.
Confirming a peer only by its body would have delayed each frame that a joiner splits by 0.6 s, because the joiner itself never echoes one.

**Test.** `TestStartOfAFrameThatFollowsItsReleaseIsReported` (prober).
