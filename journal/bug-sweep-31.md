# sweep-31: `progress.fraction` is 0 while channels are prepared (fixed)

Found by a model-run tester of the maps. A default sweep showed 0% for 11 of its 14.5 minutes, and then about 82%.

**Cause.** `describePreparation` set the phase and the remaining time, but left the fraction of an engine that had not probed.

**Fix.** During that wait, `describeProgress` derives the fraction from the elapsed and the remaining time. `checkWindow` reads the
engine's own progress, so no refusal changes. Faults with `at_progress` ignore the phase, so they still occur while the sweep probes.

**Test.** `TestFractionAdvancesWhileChannelsArePrepared` failed before.

**Cost.** None.
