# budget-15: a shorter second test frame passes as a full test

**Found by** a model-run tester of the budget fixes, on real processes.

**Symptom.** After an outage of 65 s at the first truncation frame, the sweep ran at 10, although hidden peers accept 8. No further drop was seen. 6429855 has it too.

**Cause.** The second frame is shorter, and its result stood in for the lost one.

**Fix.** A result counts only for the length of its frame. If no frame of the whole budget was observed, the second frame's length is the budget of that sweep.

**Cost.** Such a sweep runs at a budget that is lower by 2.

**Test.** `TestShorterSecondFrameDoesNotPassAsAFullTest` (lab/audittest) simulates the outage. It was not repeated on real processes.
