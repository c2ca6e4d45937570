# client-51: a map counts peers as opted out, and contains them

**Found by** a model-run tester of the operator's tools, on real processes.

**Symptom.** Three peers opted out during a sweep, and the leader restarted. The map of 20 peers stated "20 mapped" and "3 opted out".

**Cause.** A running sweep keeps its peers, but the count came from the latest reading of the list.

**Fix.** A map's `opt_out_count` omits the peers that its sweep already has. They leave with the next sweep, as before.

**Test.** `TestOptOutCountOmitsThePeersThatTheSweepKeeps` (leader).
