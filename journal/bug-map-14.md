# map-14: after short faults, a `good` map lacked stable links

**Found by** an earlier audit, in the simulator.

**Symptom.** At 6429855, `stall-3601043.yaml` left 3 of 600 stable links undecided. Its timing has changed since, and it loses none with or without the fix.

**Cause.** A partition of 900 ms delayed the sinks' echoes. Probers mark a reading as inexact only after a stall of 1.5 s. The only samples of the three links before the instant
were 962 to 1,000 ms, and the later ones 69 to 323 ms, so the links counted as closed and reopened. Measuring them again adds samples only after the instant.

**Fix.** Accepting such links would also accept a slow link that was replaced by a fast one. If they are over 0.09% of the links, which the promised recall does not allow,
the sweep places a later instant instead. Both kinds of link then agree with themselves across it.

**That alone published wrong delays**, such as 921 ms for a link of 20 ms. The estimator now ignores a link's samples before an earlier instant across which its delay changed.

**Cost.** One more pass of proofs in such a sweep, which can use up the reused channels and so add a wait. The links stay undecided if the sweep has already given up two instants,
has used 60% of `--max-window`, has no reused channel left, or has so much churn that a later instant could cost more links.

**Tests.** `TestStalledEchoesWithholdNoStableLink` and `TestReopenedLinkHasItsNewDelayAtALaterInstant` (sweep).
