# budget-90: a joiner relays two fills in one second (open)

**Found by** a model-run tester, in the [check of the promises](promise-check.md). The runs had the fix of [budget-60](bug-budget-60.md).

**Symptom.** 12 messages in one second on each link of one peer, and up to 18 if that peer has returned with the previous head. No link closed.
On 40 peers of degree 5, with about five joiners in each sweep's fills, 1 of 40 simulated sweeps had it.

**Cause.** The peer's links opened when most neighbors had relayed a fill. It got the frame from the last one, about 340 ms after the start, and relayed its head. The next fill reached it on time.
No prober sees a joiner yet. Open batches prevent this by continuing a channel, on which the joiner has a gap, but every fill starts channels.

**Options, not tried.** A longer spacing of the fills, by the delay of a distant link, would cost about 0.2 s for each pair, which is on the critical path. Frames of half of the budget would double the time of the fills.

**Test.** `TestKnownBugPeerThatJoinsDuringAFillCausesDrops` (lab/audittest).
