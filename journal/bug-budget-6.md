# budget-6: one reset left a listed peer untested

**Found by** a model-run tester of the budget (`lost_flood_frame_causes_link_drops.py`).

**Symptom.** A peer with a limit of 5 lost its flood frame to one reset. Batches began at 10, and its links dropped messages.

**Cause.** Batches waited only 2 s for the last 0.5% of the peers, and not at all for one that was reconnecting. A lost frame holds its credits for 35 s.

**Fix.** That shortcut is deleted. Batches wait for every connected peer that is no joiner, and 2 s for a reconnection, until 75 s pass without a result.
Results of joiners no longer extend that time.

**Attempts.** A wait of 4 or 8 s for reconnections delayed the first batch after a departure, and failed `TestJoinersDoNotTruncateGapFrames`.

**Tests.** `TestBatchesWaitForAPeerWhoseFloodFrameWasLost` fails without the fix, and passed on 8 seeds.

**Rerun.** No drop on a link. The case's 30 s end during the wait, so only the Go test shows the budget of 5 afterwards.

**Cost.** About 35 s after such a loss. Stress seed 35, which has two prober faults in its first 6 s, was ready after 39 s instead of 7, and took 240 s instead
of 158.

**Limits.** A peer that cannot be tested at all counts as hidden, with the risks of budget-5.
