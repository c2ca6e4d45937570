# sweep-7: cut-off probers keep their peers

This also covers the cut-off prober of budget-7.

**Found by** model-run testers of the history and the budget.

**Symptom.** Four probers that had lost the coordinators held all prober slots of some peers. A sweep took 870 s instead of 78, and lost a quarter of
its links. Such a prober also kept dialing a peer that had opted out since.

**Cause.** Only a command of a leader closed connections or ended dials. The leader timeout closed the session alone.

**Fix.** A command confirms the shard once its session has had a scope. A prober dials only within 2.5 s of a confirmation, and closes all peer connections
15 s after the last one. It keeps its batches and its credits in use, because the sweep can continue. A command that was buffered during a longer pause is rejected.

**Tests** (prober). `TestProberWithoutALeaderStopsDialingAndClosesItsConnections` and `TestCommandThatWasBufferedDuringALongPauseIsRejected` fail without the fix.
`TestCreditsOfAnUnansweredWriteOutlastTheLeaderTimeout` guards the budget.

**Rerun.** `cut_off_probers_hold_slots.py`: 400 of 400 links after 77 s. `partitioned_prober_keeps_dialing.py`: no dial, and no open connection.

**Cost.** After an outage of all coordinators, or a replay by a new leader, of over 15 s, every prober dials its peers again. It misses the echoes in between.
