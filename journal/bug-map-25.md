# map-25: shared dead entries let a sweep resume on another network

**Found by** a model-run tester of the prober fixes, on real processes.

**Symptom.** After a restart on another network's directory, one `good`, verified map had both networks.

**Cause**, by reading. `checkSameNetwork` counts every common id, also those that never answered.

**Open.** No fix has been tried, and it has no test yet. A possible fix: count only peers that have answered in the saved events.
