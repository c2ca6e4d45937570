# budget-15: a shorter second test frame passes as a full test

**Found by** a model-run tester of the budget fixes, on real processes.

**Symptom.** After an outage of 65 s at the first truncation frame, the sweep ran at 10, although hidden peers accept 8. No further drop was seen. 6429855 has it too.

**Cause**, by reading. The second frame is shorter, and its result stands in for the lost one.

**Open.** No fix has been tried, and it has no test yet. A possible fix: count a result only for the length that it tested.
