# map-25: shared dead entries let a sweep resume on another network

**Found by** a model-run tester of the prober fixes, on real processes.

**Symptom.** After a restart on another network's directory, one `good`, verified map had both networks.

**Cause.** `checkSameNetwork` counted every common id, also those that never answered.

**Fix.** The peers that have answered this leader, or have a saved calibration, must pass the same test by themselves.

**Test.** `TestSharedDeadEntriesResumeNoSweepOnAnotherNetwork` (lab/simulator) published a map before, and is refused with `unusable_directory`.

**Cost.** A sweep is also refused if all of its live peers are replaced between two readings of the directory.
