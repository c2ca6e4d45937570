# map-37: the links of a peer that is offline at the instant are published (fixed)

**Found by** two model-run testers, as soon as the lab had outages of peers. Release 8c0d70b has the bug too.

**Symptom.** 200 peers, 3 outages an hour of 20 s: 53 false links in a `good` map that stated 0.0001 (real processes), and 7 to 47 in each of five simulated default maps.

**Cause.** A peer regains the same neighbors with the same delays, so all of its links reopen at once. The risk of reopened links assumes that links close one by one.

**Fix.** Each observation names its connections. If none of a peer's connections persists, while one of its probers keeps at least half of its others, the peer was interrupted.
A link is undecided if that happened to an end between its first proof and the instant. A missed batch alone is no such sign, and nor is a prober that restarts or redials everything.
Twelve simulated maps of that network and six with a later build had no false link.

**A first fix was incomplete.** With 60 probers for 16 peers, a prober has one connection, so losing it looked like its own fault: a model-run tester found 76 false links in 71 maps.
Now fewer than four lost connections are never the prober's fault, and a batch in which most of all connections are new shows nothing. That gave none in 31 maps.

**Cost.** Both probers of a peer can move in one batch at the instant, which looks the same. An outage while all of its probers fail is not seen.

**Tests.** `TestPeersThatAreOfflineAtTheInstantLeaveNoFalseLink` (lab/calibrationtest) and `TestOnlyAConnectionThatBreaksAloneIsAnInterruption` (sweep/carrier).
