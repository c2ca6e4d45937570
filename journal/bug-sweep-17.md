# sweep-17: A shorter interval recorded slots that were never due

Found by a model-run tester of the operator's tools. A change from 6 h to 5 min recorded 42 missed sweeps on a cluster that was 2
minutes old.

**Cause.** The slots of the new interval were counted from the last slot of the old one.

**Fix.** A record stores its interval, and missed slots are counted by the longer of the two.

**Tests.** `TestShorterIntervalRecordsOnlySlotsThatWereDue` failed before.

**Rerun.** `operator-interval-change-refusal.py`: no refusal.

**Cost.** A sweep record has one more stored field, which is not served.
