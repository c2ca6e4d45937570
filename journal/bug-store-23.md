# store-23: after a restore, replaced processes form a second majority (open)

**Found by** a model-run tester of the fixes of moves and restores, under random faults.

**Symptom.** Each name had a replaced process that still ran. The current members were restored, and `member replace` returned c1 to its
replaced process. Replaced processes then answered `GET /v1/snapshots` with an outdated withdrawal. The case was not run on 6429855.

**Cause,** from reading the code. A restore voids all earlier moves (`mergeViews`). The process that regains its name learns of the restore, dials
its original `--members`, and passes the restore to the other replaced processes. They void their moves too, and count each other's reports.

**Fix.** None.

**Failed attempt.** A restore keeps the moves in the view. The read then returns the write, but [store-20](bug-store-20.md) comes back:
`TestReplacedProcessDoesNotRedirectARestoredCluster` fails.

**Test.** `TestKnownBugReplacedProcessesFormAMajorityAfterARestore` constructs that sequence, and shows a linearizable read that misses an
acknowledged write. The case is `store3-replaced-processes-revive.py 1 3 150`.
