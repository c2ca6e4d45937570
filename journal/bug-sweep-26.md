# sweep-26: slots of a paused schedule are recorded as missed

**Found by** a model-run tester of the operator's tools.

**Symptom.** Slots that pass under `--sweep-interval 0`, or in the pause after a restore, become a refusal that blames a missing leader (3 runs).

**Cause.** By reading, `decideSchedule` does not know of the pause.

**Open.** No fix has been tried, and it has no test yet.
