# Audit of exclusive channels

A model-run audit, by models that wrote none of the code. Passes on three commits confirmed ten defects, which are fixed.
All 60 runs on `6f75af2` passed. The [repeat on `76a921a`](#repeat-on-76a921a) failed 1 of 48 runs on an eleventh defect,
which both commits have. `b3068f3` fixes it, and passed all 48. [Limits](#limits) lists what remains.

## Method

A Python driver started real processes on loopback on a shared 8-core machine: 3 coordinators, 4 or 5 probers and the
emulator, with 30 to 300 peers, up to 50% of them hidden. One reader polled each coordinator throughout, and each sweep request
went to all three at once. A separate program checked the record. Neither is in this repository. The truth and the budget
counters come from the emulator, and `verify` is the product's own.

Each of the 18 checkers detected a matching mutation of a passing record. Four also failed on real defects.

| Schedules | Faults |
|---|---|
| Leader | Kills and pauses during the wait and during exclusive batches; partitions from probers and from followers; old, empty and corrupt disks |
| Whole mapper | Outages of 30, 50, 70 and 680 s; a 50 s pause; restarts with all clocks at +10 min and -1 h |
| Probers | Kills, pauses, stalls, an 80 s partition, and connection resets by a TCP proxy |
| Peers | Churn, silent peers, sparse and disconnected graphs, links of up to 8 s, members that become unreachable or unlisted, flood limits of 3, 5 and 60, peers that never expire channels |
| Operation | Restore of a mid-sweep backup, cancellation, scheduled slots, another cluster's spool files, a rolling upgrade from the first release |
| Random | 200 s of process faults, concurrent with connection resets |

| Commit | Runs | Failed | Simulated networks | Failed |
|---|---|---|---|---|
| `7d94447` | 40 | 11 | 200 | 45 with a refusal, 1 with a delay coverage of 25 of 30 |
| `f955a29` | 55 | 4 | 200 | 21 with an empty map |
| `ab86c29` | 48 | 3 | 200 | 2 with a refusal |
| `6f75af2` | 60 | 0 | 300 (new seeds) | 2 with a refusal |
| `76a921a` | 48 | 1 | 300 (new seeds) | 0 |
| `b3068f3` | 48 | 0 | 300 (new seeds) | 3 with a refusal |

The pass on `6f75af2` ran all 48 schedules on a new seed, and four of them on three more seeds. Simulated networks had two sweeps and
no faults. The refusals on `ab86c29` and `6f75af2` are the documented one for too few proved links: each was on a 12-peer network
that a listed peer left in mid-sweep.

## Promises on `6f75af2`

The runs had 725 faults and published 74 maps. The emulator's lag p99 was 1 to 82 ms; in earlier passes it reached 3.1 s.

| Promise | Result |
|---|---|
| An acknowledged observation survives | All 12,859 were read back with the acknowledged epoch, identical on every coordinator. A restore run counts only those after the restore. |
| No false link and no false absence | None, among 23,285 published links. |
| Two independent probes in the window | Held for every link, and the cited observations contain the echoes. Every map passed `verify`. |
| Stable links are found; silent peers are `unknown` | All 22,117, not counting links of peers that a schedule removed. No silent peer was misreported. |
| Delay bounds cover 95% | 99.7% overall, and at least 98.3% in each map. |
| Snapshots are immutable, and the latest never decreases | Held over 73,607 comparisons of maps, exports and observations, and 28,197 reads of the latest. |
| Budget | No drop or disconnect. Neither peak rate exceeded the limit. |
| One sweep at a time; none is lost or endless | Held over 804 requests. No slot was doubled or skipped. |
| Peers that do not expire channels cause a refusal | Held in 4 runs. No other sweep was refused. |
| A leader without probers transfers the leadership | The new leader answered after 10.2 and 10.8 s. No transfer was requested while no coordinator had probers. |
| A conflicting observation is saved | Both contents of 10 IDs were readable, in either order of arrival. |
| The upgrade needs no migration | The old map and its exports kept their bytes, and its evidence verified. The next sweep used exclusive channels. |

## Findings

| | Defect | Effect | Fix |
|---|---|---|---|
| 1 | A returning peer got two missed releases at once. The first release has this too. | **8 flood drops**, 13 messages at a limit of 10 | `313b7ab` |
| 2 | A socket error returned the credits of stalled writes. The first release has this too. | **15 injections in a second** at a limit of 10 | `2eaa99a` |
| 3 | A leader kill while the control batch was staged skipped the test. | **39 false links** on peers without expiry | `313b7ab` |
| 4 | A member that left the directory kept relaying on exclusive channels. | **5 false links** | `49a69ac` |
| 5 | After that fix, a 6 s outage of the probers still made such a member count as gone. | **9 false links**, in 1 of 2 runs | `ab86c29` |
| 6 | After 11 minutes peers accept an expired channel again, behind a gap. `Has` then shows a release that was not relayed. | A map with 0 of 300 links, or a refusal | `313b7ab` |
| 7 | A small component that missed one exclusive release kept a gap, and the channel stayed in use. | 8 of 180 links undecided | `313b7ab` |
| 8 | A restored sweep reused its channels. | A refusal: no peer echoed | `313b7ab` |
| 9 | A relay that was detected after the instant inflated the false-link estimate. | Refusals without any fault | `03d4fba` |
| 10 | After that fix, detection before the first exclusive result made every link suspect. | A map with 0 of 118 links | `4bd43a4` |

Reading the code predicted all but the second, which a random schedule found. The plain schedules (leader kills, outages of up
to 70 s, clock steps) passed on every commit.

## Repeat on `76a921a`

All 48 schedules ran once on a new seed, with 293 faults. They published 56 maps with 18,722 links, including all 18,225 stable
links. All 10,930 acknowledged observations were read back, and no run exceeded the budget. One run failed.

**Finding 11: a control peer that reconnects passes the expiry test.** On peers that never expire channels, a sweep published
**34 false links** instead of being refused, and the map passed `verify`. The control peer was disconnected at the releases of
both control batches, and reconnected before their checks. `recordEchoes` accepted its record without an echo as a result,
although no connection could have received one. None of the 26 later batches left out a peer. A new schedule with a 0.55 s
disconnection at that release failed 2 of 4 runs on `76a921a`, and 2 of 4 on `6f75af2`. With 1.5 s and 3 s it failed 0 of 8 and 2 of 8.

**The 409 fix holds.** A random-fault campaign found that a deposed leader answered 409 after the publication. This audit had
missed it, because no checker validated a 409. A new one requires each to overlap a sweep that may have been running; all 270 in
the 48 runs did. A new schedule partitions or pauses the leader at each publication, with a sweep request pending:

| Commit | Requests | Stale 409 | 503 |
|---|---|---|---|
| `6f75af2` | 32 | 11 | 21 |
| `76a921a` | 32 | 0 | 32 |

The fix's regression test depends on timing: it passed 4 of 4 runs, but also 3 of 5 with the fix reverted.

## Repeat on `b3068f3`

The test now passes only when the control peer answers that it lacks the release. All 48 schedules passed on the seed that had
failed, with 295 faults: 56 maps, no false link among 18,636, all 18,183 stable links, all 10,357 acknowledged observations, and
no stale 409 among 263. The 3 simulated refusals were for too few proved links, and `76a921a` refuses on the same seeds.

The fix also chooses other control peers, so the existing control schedules no longer disconnect one. 20 more runs targeted the
new indexes:

| Disconnection of control peers | Channel expiry | Runs | Result |
|---|---|---|---|
| 0.55 s or 2.5 s at the first exclusive release | No | 11 | All refused, naming a peer that had been disconnected |
| 0.55 s at every exclusive batch | No | 7 | All refused |
| Permanent | No | 1 | Refused |
| Permanent | Yes | 1 | All 184 stable links and no false link, after 188 s |

## Wrong guesses

- Links slower than `max_link_delay` could keep a channel alive at a hidden relay. No run showed a false link from that.
- Disconnecting the control peer seemed not to skip its test, because every such sweep up to `6f75af2` was refused. It can: finding 11.
- Two failures on `7d94447` were the checker's: it compared observations across a restore, which discards later writes by
  design. It now starts that comparison again at the restore.

## Test changes since `17c6da7`

The audit read the changes to the hidden-relay, budget, schedule, simulator, scorer and replica tests, and found no weakened
fault test. The scorer's removed tag check derived the tag from the batch ID, so it could not fail; `budgettest` now checks that
no two batches share a key. The schedule and warm-start tests run without exclusive channels, and so no longer cover the default.

## Limits

- **A link that closes and reopens between its proofs is still published**, as documented. With 40 times the default churn on
  a small-world graph, 3 of 25 simulated maps on `ab86c29` had 4 such links, with 16 to 20 s between the proofs. They recur on `6f75af2`.
- A member that is unlisted, disconnects its probers and keeps relaying is not excluded. That is documented, and was not run.
- Only an echo refuses a sweep, and publication does not wait for the control test to pass. By reading, a sweep without expiry
  is still published if the probers miss the control peer's echo in every exclusive batch. No run on `b3068f3` showed that.
- Since fix 2, resets keep their credits, so the schedule of finding 1 may no longer reach that code. It passed four times between the two fixes.
- Not covered: power loss, full disks, five coordinators, over 300 peers, TLS, retention, go-ethereum, the analysis and the web
  page. Two simultaneous late releases at different peers of one component were not scheduled.
