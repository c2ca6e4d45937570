# sweep-22: a prober whose writes are reset stalls the sweep

**Found by** a model-run tester of the prober fixes, on real processes.

**Symptom.** One of four probers had its peer connections reset on writes over 100 bytes. Four sweeps still ran after 240-285 s, against 79 s for the control.

**Cause**, by reading. Nothing moves that prober's work, and it is preferred again after each dial.

**Open.** No fix has been tried, and it has no test yet. A possible fix: rank a prober last for a peer after repeated failed writes.
