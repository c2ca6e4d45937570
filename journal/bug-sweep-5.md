# sweep-5: a baseline took a slow start for a stall

**Found by.** A model-run tester of reused channels (`empty_baseline.py`).

**Symptom.** With 2,000 peers, 36,000 links and `--budget 4`, the baseline ended with 99% of the pairs undecided, and so allowed no link.

**Cause.** It ended once 40 batches had decided under 1% of the open pairs. The first batches on a dense network decide hardly more pairs than they find candidates.

**Fix.** A gain of 1% of the candidates counts as progress too, and the pairs of newly mapped peers no longer offset a gain.

**Test.** `TestSlowStartOfDiscoveryDoesNotEndTheBaseline` (`internal/lab/calibrationtest`) failed before the fix.

**Rerun.** With `--baseline-only`, the script's baseline took 278 batches and left 0.0% of the pairs undecided. Simulated, the whole sweep published 35,997 links after 2,694 s. The `dense` scenario was not run.

**Cost.** Such a baseline takes as long as discovery does.
