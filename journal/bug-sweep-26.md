# sweep-26: slots of a paused schedule are recorded as missed

**Found by** a model-run tester of the operator's tools.

**Symptom.** Slots that pass under `--sweep-interval 0`, or in the pause after a restore, become a refusal that blames a missing leader (3 runs).

**Cause.** `decideSchedule` did not know of the pause.

**Fix.** A leader whose schedule is off or paused saves the id of the last scheduled sweep, and no slot after that sweep is recorded as missed.
This costs one optional key in the working state. An outage that directly follows the pause is not recorded either.

**Test.** `TestSlotsOfASuspendedScheduleAreNotMissed` (`internal/leader`) fails without the fix.
