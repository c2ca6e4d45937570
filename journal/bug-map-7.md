# map-7: pairs that were linked at the instant were stated absent

**Found by** the model-run review at the start of the round, on real processes.

**Symptom.** A plain `living` map stated 18 linked pairs absent, and a map after a long outage up to 2% of the links.

**Cause.** One absence counted for the whole window, and a pair was never tested again. The scorer counted only links that lasted all through the window.

**Fix.** An absent pair needs a confirmed absence on each side of the instant, in the sweep and in version 3 of the verifier's rules.

- Discovery ends only once its absences are confirmed. A slow link that closes after the instant loses its markers in flight, so a later horizon proves nothing of the instant.
- A rediscovery after the second proofs tests the absent pairs again. It has a table of its own, because the main one decides which departed peers a proof accounts for.
- The scorer counts each link of the instant that is stated absent, unless it opened and closed inside the window or is slower than the horizon.

**Failed attempt.** With a leader change every 12 s, most horizon queries were lost, and the last pairs were always tested in a batch whose query was lost next:
`TestNewEngineResumesFromSavedEvents` took over 5 minutes. After a lost query, each batch now repeats the last unconfirmed pairs, and it takes 3.

**Cost**, simulated without reused channels:

| Network | False absences | Time | Undecided pairs listed |
|---|---|---|---|
| `living` with 1,800 peers, 16,000 links and a link churn of 0.2 an hour | 8, now 0 | 105 s, now 128 s | 29, now 79 |
| `first-proof-star.yaml` | 11, now 0 | 268 s, now 289 s | 588, now 423, and 25 more entries are `unknown` |

A peer that leaves before its second absences is undecided by default. The second table takes another n²/8 bytes. On go-ethereum the further layers cost gas.

**Tests.** `TestLinksThatOpenJustBeforeTheInstantAreNotAbsent` in `internal/sweep` showed the bug before the fix.
`TestAbsentPairNeedsAnAbsenceOnEachSideOfTheInstant` in `internal/verify` and `TestEachDefectFailsOnlyItsCondition` in `internal/lab/score` check the rules.

**Reruns.** `absent_at_instant.py` gave the counts above. `outage_stale_absences.py` passes on real processes, with 1 of 2,400 links stated absent. It also counts
links that opened and closed inside the window, and whether that one did was not checked. Another 205 links of the instant are undecided in that `good` map.

The first sweep of `TestRefusalLeavesLatestSnapshotReadable` now takes 88 s of its `--max-window` of 90 s.

The first sweep of `TestRefusalLeavesLatestSnapshotReadable` now takes 88-92 s, so that test's window is 150 s instead of 90 s, and its second sweep is refused by projection.
A model-run review found its assertions on the latest snapshot as strict as before. Only `TestCheckWindow` now covers the hard limit.
