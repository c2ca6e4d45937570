# client-12: robustness to random removal was no lower bound

**Found by** a model-run tester of the clients.

**Symptom.** With only the 90 best-connected of 300 peers listed, `analyze` stated at least 0.483, and the network had 0.445.

**Cause.** The value is a share of all peers, and hidden peers of low degree lower it. The tests hid peers regardless of degree.

**Fix.** It is `map_only`.

**Cost.** None.

**Tests**, failing without the fix: `TestRandomRobustnessIsNoLowerBound`.

**On real processes.** The tester's case passes.
