# map-16: reused channels admit a keeper that loses its pool

**Found by.** An earlier model-run audit, by reasoning ([baselines](baselines.md)).

**Symptom.** Simulated: on a ring of 20 peers, a hidden keeper loses its pool 5 minutes into the wait and keeps its two links. Its path is published in a `good` map.
The emulator has neither such a restart nor a pool below 4,096 messages. The tests of [map-35](bug-map-35.md) simulate eviction.

**Cause.** The keeper then has neither the fills nor a reason to ignore their channels, and accepts the second seeds. It also carried the probes of the baseline.

**Fix.** Up to four control channels start before the fills, and are only renewed until the proofs are complete. Each link must then pass a probe on one.
A keeper that has restarted or joined lacks their first sequence. One that has evicted a fill has evicted them first, because it stored them earlier.
Version 4 of the rules requires that probe.

An outage that outlasts the expiry ends the control channels. A further [fill round](bug-map-29.md) then follows, or a refusal: see [map-35](bug-map-35.md).
Version 4 published a `degraded` map without control probes instead, which could have a false link. Version 5 has no such waiver.

**Cost.** 15 to 100 s in most simulated campaign sweeps, and a further wait after such an outage. A link that closes before its control probe is undecided.
With a limit of 192 renewals, which map-35 has raised, a long measurement at a low flood limit lost them: campaign seed 8102 took 11,107 s instead of 7,090 s.

**Remaining.** See [map-29](bug-map-29.md).

**Test.** `TestKeeperThatRestartsAfterTheFillsIsNoLink`, whose case had a false link before, `TestLossOfTheControlChannelsRepeatsTheWait` and
`TestSweepWithoutTimeForNewControlChannelsIsRefused` in `internal/lab/calibrationtest`; `TestOnlyLinksWithAControlProbeVerify` in `internal/sweep`.
