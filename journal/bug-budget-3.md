# budget-3: a restored cluster repeated the flood test at once

**Found by** a model-run tester of the operator's tools (`restore_repeats_flood_test.py`).

**Symptom.** The first sweep after a restore closed the links of a hidden peer with a lower limit.

**Cause.** The backup lacked the frames of the lost sweep, and the calibrator trusted it.

**Fix.** After a restore, nothing marked is sent until a leader has run for 100 s, on its monotonic clock. A saved flag carries the wait across leaders and
sweeps. A cluster that has lost its store cannot know that, and relies on its old presence messages: see bug-budget-2.md.

**Tests.** `TestRestoredClusterSendsNothingDuringTheFloodCooldown` fails without the wait.

**Rerun.** No closed link, with the case extended from 60 to 160 s so that it includes the new frames. In an earlier run the set-up failed, because the sweep
before the restore missed the single hidden peer (budget-5).

**Cost.** Up to 100 s for the first sweep after a restore. The saved state has one more optional field.
