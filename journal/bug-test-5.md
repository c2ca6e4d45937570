# test-5: the test of delayed releases failed under load

**Found by** two runs of the full test suite.

**Symptom.** In `TestDelayedReleaseExcludesParallelRelays` (geth/devp2p), a node held a release too early.

**Cause.** The test made 18 connections while the first delays were already running. A node ends a delay after 5 s, of which the test waits 4.2 s.

**Fix.** The test connects first, as probers do. Its waits and assertions are unchanged. On two overloaded cores, 5 of 5 runs failed before, and none of 5 fails now.
