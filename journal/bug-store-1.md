# store-1: one lost disk after a move lost a published map

**Found by** model-run testers of the operator's tools and of the storage core.

**Symptom.** c2 was moved with `member replace`, and its old process ran again. c0 and the new c2 published a map while c1 lagged.
c0 then lost its disk. The map and its observations were gone, and the next map got its number.

**Cause.** The new address was only in the log, which a member receives after the restart rule. So the empty c0 dialed the address
in `--members`, took its target from the old c2 and the lagging c1, and elected c1.

**Fix.** Each member stores a view outside the log (`replica/view.go`) with the latest move of each name. Every query and report has
its sender's view, which the receiver merges and syncs first.

- A new process starts to work only with the reports of a majority of the others, which must know its address to send them. So every
  sufficient set of reports has one of an intact member that knows the move.
- A changed view discards the reports, votes and acknowledgements that a replaced process may have given. Raft messages pass only to and
  from members that have confirmed the view.
- A process that learns of a move of its own name applies the restart rule again. Otherwise a move back to it would add an old disk
  that never asked for reports. A repeated `member replace` with the same address is exempt, because it would halt a bare majority.

Two leads had the same kind of cause. With moves, the search finds two leaders in one term in 2190ad8; in 6429855 it finds the lost entry
first. And `--trust-disk` on a disk that was still catching up forgot its target, and lost an entry in a scripted schedule. That target
is now stored.

**Rejected on paper.** Counting a process only if all other reporters are connected to the same incarnation: it makes a partial partition
block each restart, and tells nobody the right address. Spreading every change of `--members`: addresses may differ between members.

**Tests.** `TestEmptyMemberDoesNotCountAReplacedProcess` and `TestProcessThatRegainsItsNameAppliesTheRestartRule` fail in 6429855.
`TestTrustedDiskKeepsTheTargetOfAnUnfinishedCatchUp` fails without the stored target. `TestExhaustiveSearch` now has moves and the surviving
process. In 6429855 (`testdata/search-release.sh`) it loses a committed entry in four steps: move c1, pause c0, elect c2, wipe c2.

**Rerun.** `replaced_member_loses_writes.py`, also with `--no-pause`, and `replaced_member_loses_snapshot.py` pass. A cluster of real
processes that was moved under 6429855, upgraded one member at a time and then restored published the same 90 links as before.
Five clusters of three or five real coordinators also went through 210 random moves, moves back, wipes and restores of one member, with
outdated `--members`, paused members and surviving old processes. All recovered after each step, and kept all 273 acknowledged sweep records.

**Cost.** Each move costs every member an fsync and a round trip without Raft messages. A running process that gets another address waits
for reports as after a restart. Frames and the store gain optional fields and keys, and no version rises. A member of an earlier release
sends no view, so the fix holds once all are upgraded.
