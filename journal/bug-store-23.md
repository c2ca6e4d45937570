# store-23: after a restore, replaced processes formed a second majority

**Found by** a model-run tester of the fixes of moves and restores, under random faults.

**Symptom.** Each name had a replaced process that still ran. The current members were restored, and `member replace` returned c1 to its
replaced process. Replaced processes then answered `GET /v1/snapshots` with an outdated withdrawal. The case was not run on 6429855.

**Cause,** from reading the code. A restore voids all earlier moves (`mergeViews`). The process that regains its name learns of the restore, dials
its original `--members`, and passes the restore to the other replaced processes. They void their moves too, and count each other's reports.

**Fix.** The claims of [store-22](bug-store-22.md). A restore voids all of them, and the view that announces it has the first new one. A process
that learns of the restore then needs the report of a process with a new claim, and all reporters must reach the same processes. Replaced
processes alone cannot admit each other. The one that regains its name waits until its `--members` has the restored members.

**Failed attempt.** A restore that keeps the moves brings back [store-20](bug-store-20.md).

**Tests,** failing in f7c0453: `TestReplacedProcessesFormNoMajorityAfterARestore`, and the search "3 members, return after restore".

**Limit.** Replaced processes that all run f7c0453 follow its rules among themselves.

**Cost.** If every disk is old or empty, the members can look like replaced ones, and wait for `--trust-disk` or a restore:
`TestTrustedDiskResumesAClusterThatLostAllLatestClaims`.
