# geth-28: a node that relays staged messages is not always refused

**Found by** the test suite: `TestSweepRefusesNodeThatRelaysStagedVersions` failed once on a loaded machine.

**Symptom.** A network with a client that relays messages behind a gap was swept to the end, instead of being refused with `staging_not_supported`.

**Cause.** The only test was the echo of the peer's one flood frame. A peer relays nothing to the sender, so the echo needs a second prober's connection, which may open later.
Delaying that connection gives the same symptom on real processes. The log of the first failure does not show its cause. The code had two more ways to miss the echo:
a go-ethereum witness recognized the message only after it had received a grant of its own, and the report was lost with a leader.

**Fix.** A peer whose flood frame had no witness, or came from an earlier leader, gets one more staged message once it has two connections. Probers index the watched versions when they get them.

**Cost.** One message to each peer after a leader change, within its budget.

**Limit.** A peer that never has two connections cannot be tested.

**Tests.** `TestSweepRefusesRelayingNodeWithALateWitness` (real processes), `TestEachLeaderTestsStagingOnceBesideAWitness` and `TestWitnessIndexesStagedVersionsWithoutAGrant`. All three fail at 2b2f35d.
