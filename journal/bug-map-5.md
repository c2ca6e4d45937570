# map-5: a sweep of an earlier release resumed without canaries

**Found by.** A model-run tester of the operator's tools (`upgraded_sweep_skips_canaries.py`).

**Symptom.** A sweep that 2190ad8 left running continued after the upgrade, and published a keeper's paths as links.

**Cause.** The leader recognized an old sweep by one missing setting, the absence horizon. No later safeguard extended that check.

**Fix.** A sweep's record stores the version of the proof rules under which it started. A leader with any other version refuses it with `invalid_settings`, and keeps its data.
That includes the sweeps of 6429855, whose fills have no results.

**Test.** `TestSweepResumesOnlyOnItsNetworkAndWithCurrentSafeguards` (`internal/leader`) failed before the fix. `TestStoresOfEarlierReleasesOpenWhole` had required that the sweep of 2190ad8 resumes, and now requires its refusal.

**Rerun.** The script's sweep is refused with `invalid_settings`.

**Cost.** An upgrade ends a running sweep, and the schedule retries it. The stored record gains an optional field.
