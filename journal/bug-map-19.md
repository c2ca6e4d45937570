# map-19: One record under a fast clock erased the keeper alarm

Found by a model-run tester of the operator's tools. A coordinator that was 31 days ahead recorded a refusal. With right clocks,
the next sweep did not reuse channels. A shorter `--alarm-retention` on one leader did the same in a test.

**Cause.** `inheritAlarm` read only the latest record.

**Fix.** It takes the latest alarm of the whole history. The age of an alarm is still a difference of median wall clocks.

**Tests.** `TestAlarmOutlastsARecordWithoutIt` failed before, in both cases.

**Rerun.** `operator-fast-clock-erases-alarm.py`: the sweep reuses channels.

**Cost.** `--alarm-retention 0` ignores an alarm only while it is set. An alarm that was raised under fast clocks lasts longer by
their error.
