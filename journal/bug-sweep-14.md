# sweep-14: One refusal under a fast clock stopped the schedule

Found by model-run testers of the core and of the operator's tools. A leader that was hours ahead recorded `too_few_probers`.
After the correction, no sweep ran for as long as the error.

**Cause.** The retry counted from an `EndedAt` in the future. A refusal under a slow clock likewise made served slots look missed.

**Fix.** The schedule ignores refusals that end in the future or go back to an earlier slot, and decides again when cluster time
steps back.

**Tests.** `TestRefusalUnderAFastClockDoesNotDelayTheSchedule` and `TestRefusalUnderASlowClockRepeatsNoSlot` failed before.

**Rerun.** `core-leader-clock-schedule.py` and `operator-fast-clock-stops-schedule.py`: the retry starts.

**Cost.** None.
