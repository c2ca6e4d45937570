# sweep-38: small hidden pools lower the budget (open)

**Found by** a model-run tester of [channel pairs](channel-pairs-testing.md).

**Symptom.** With hidden pools of 64 messages, simulated sweeps lower the budget to 3 after the second truncation frame, and take over 45 minutes. Pools of 256 do not.
Once, the next sweep was refused for a flood limit of 2 that no peer had.

**Probable cause.** Such a pool evicts a channel of the gap frames, so the peer relays a shorter frame, which looks like a truncation.

**Test.** `TestKnownBugSmallHiddenPoolsLowerTheBudget` (lab/calibrationtest).
