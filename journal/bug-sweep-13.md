# sweep-13: A minority of fast clocks refused a sweep and raised a false alarm

Found by a model-run tester of the core. After a restart of all processes, 2 of 7 were 5 minutes ahead and connected first. The
sweep was refused with `unusable_channel_expiry`, and later sweeps inherited its alarm.

**Cause.** The leader fixed its anchor as soon as `--min-probers` had voted, and the expiry test made the subtraction of
[map-18](bug-map-18.md).

**Fix.** That of map-18. Without its predecessor's time, a leader also waits until the votes that agree are a majority of all
known processes.

**Tests.** `TestMinorityOfClocksDoesNotAnchorAResumedSweep` and the fast cases of `TestMeasuredExpiryIsIndependentOfWallClocks`
failed before.

**Rerun.** `core-fast-clock-alarm.py`: a good map with 120 of 120 links, and no alarm.

**Cost.** While about half of the known probers are missing, a sweep starts or resumes up to 10 s later.
