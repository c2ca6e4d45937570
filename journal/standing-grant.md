# The standing grant

**Problem.** Only a leader renewed channels. An outage of the coordinators of about 50 s lost the control channels, and cost a whole new wait ([sweep-37](bug-sweep-37.md)).
