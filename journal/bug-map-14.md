# map-14: after short faults, a `good` map lacks stable links (open)

**Found by** an earlier audit, in the simulator.

**Symptom.** At 6429855, `stall-3601043.yaml` leaves 3 of 600 stable links undecided. The timing has changed since, and 24 seeds from that one on lost no link, but the cause remains.

**Cause.** A partition of 900 ms delayed the sinks' echoes. Probers mark a reading as inexact only after a stall of 1.5 s. The only samples of the three links before the instant
were 962 to 1,000 ms, and the later ones 69 to 323 ms, so the links counted as closed and reopened. Measuring them again adds samples only after the instant.
At most 3 links, plus one in 50,000, are withheld in this way, and a `good` map may lack 0.5%.

**No fix.** Accepting such links would also accept a slow link that was replaced by a fast one. Probers would have to recognize stalls that are shorter than their interval between queries. That was not tried.

**Test.** `TestKnownBugStalledEchoMakesStableLinkLookChanged` (sweep/delay) delays one echo in synthetic sweeps. Six simulated sweeps with such a partition every 7.3 s lost no link.
