# map-12: Published times stayed ahead after the clocks were corrected

Found by a model-run tester of the maps. All processes started 1 h ahead and were corrected. Later maps were still dated 1 h
ahead.

**Cause.** Each process voted forever with its clock as it was at its start.

**Fix.** That vote follows a step that has lasted 15 s (`clock.Debouncer`). Breaking ties toward the current clocks would not
suffice, because one uncorrected clock would still decide.

**Tests.** `TestBothVotesFollowACorrectedClock` fails if the debouncer never accepts a step, which is the former behavior.

**Rerun.** The steps of `corrected_clock.py`, on another driver of real processes: `window.start` differs by 0.0 s.

**Cost.** A step of most clocks that lasts 15 s now moves the times of later sweeps.
