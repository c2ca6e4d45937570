# sweep-30: Slow clocks double two slots, and record a served slot as missed (partly fixed)

Found by a model-run tester of the maps. After the slots 06:00, 12:00 and 18:00, all clocks were 12 h behind for 28 s. A second
sweep ran for 06:00. After the correction, 12:00 was recorded as missed, and a second sweep ran for 18:00.

**Cause.** `decideSchedule` continued from the record with the highest id, which had the slot 06:00.

**Fix.** Missed slots are counted from the latest slot that has a record, up to the current one.

The leader also omits the sweep after the correction, if the slot has a map and, by its monotonic clock, its own latest scheduled map is from that slot.
The monotonic clock alone would skip a slot after a suspend, in which it stops.

**Open.** The sweep after the step back, and the second one if the leader has changed. The same history arises if
the sweeps for 12:00 and 18:00 ran under fast clocks, the step back was the correction, and an outage followed. Those slots must then be served
(`TestSlotOfASweepUnderFastClocksIsServedAfterTheCorrection`). The history cannot tell which clocks were right, and an extra
sweep is safer than a skipped one.

**Tests.** `TestSweepUnderSlowClocksAddsNoMissedSlot` and `TestLeaderThatSweptUnderSlowClocksDoesNotRepeatASlot` failed before.
`TestKnownBugSlotIsServedTwiceAfterASweepUnderSlowClocks` shows the rest.

**Cost.** If an outage covers a slot that an earlier sweep took under fast clocks, the outage's slots up to that one are not recorded as missed.
