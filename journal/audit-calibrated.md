# Audit of the calibrated mapper

A model-run audit and review, by an auditor that wrote none of the code. Since f3e1da1 the leader, the prober, calibration
and much of inference and storage had been rewritten.

## Promises and checks

A separate Python checker read the snapshots, `truth.jsonl`, `report.json` and `history.json`. Each of its checks failed on a
corrupted copy of a passing run (25 corruptions).

| Promise | Check |
|---|---|
| Saved | The harness's read-back; after power losses, the checker's own read-back from each coordinator |
| Two probes | Different batches, probers and observations, on both sides of the instant and inside the window |
| Snapshots | Every read of N has the checksum of the file; numbers rise; no read of the latest is below one that returned earlier |
| Budget | The peers' counters: no drop, no disconnect, no rate above the limit |
| Never guess | No false link, absence or alias; no peer mapped twice; unobservable peers are unknown; refusals have a reason; `verify` passes |
| Map conditions | Recall of stable links, coverage of the delay bounds, a horizon of 10 s |
| Faults cost only time | No panic; the sweep ends within 40 simulated minutes |

## Runs

Networks had 3 to 500 peers and random combinations of all irregularities, up to 100% peer churn an hour, 40% hidden peers, a flood
limit of 3 and links of 8 s. Fixes landed between the rounds, so the totals mix versions.

@RUNS@

## Defects

| Defect | Trigger | Cause | State |
|---|---|---|---|
| Drops between peers, 16 messages in a second at a limit of 10 | Everything restarts while four batches are unchecked | Their results had no echoes, so every peer counted as silent, and no release waited for its spread | Fixed |
| A sweep never ends | One prober is cut off for 12 s | It returned with connections outside its shard, had no ranks for them, and failed each release write forever | Fixed |
| `simulate --verify` rejects a correct map | A leader fault | It missed events that were saved but not yet applied | Fixed |
@DEFECTS@

Seeded simulations were poor regression tests: the first two passed without their fixes a few commits later, because any change of
timing moves the fault. `internal/lab/audittest` tests the causes directly, and each test fails with its fix reverted.

One suspicion was wrong. A second flood test after a cancellation came from the driver, which began the next sweep's exempt second too early.

## Review of changed fault tests

| Change | As strict as before? |
|---|---|
| `budgettest` drives the real leader | Yes. The seeds, faults, durations and assertions are unchanged, and it adds calibration, asymmetric paths and a failure if the sweep ends. The mock may copy requests, because `Send` promises not to retain them. Origins are no longer arbitrary, but only receipt tests still use planned ones, and those are outside this test. |
| `replicatest.Crash` isolates first | Yes, and needed: a clean close now sends messages that a crashed member cannot. |
| Restore tests | Stricter. A restore skips numbers by design; the tests add that none is reused and that later ones are consecutive. |
| `TestMemberReplacement` | Yes: the same three fields are compared. |
| Upgrade test | Weaker in one point: it accepted any reason for the end of the earlier release's sweep. @UPGRADE@ Ending that sweep is right, since its batches have other ranks. The data checks are unchanged and cover a second release. |
| Clock and 409 tests | Yes. The tolerance fell from 30 minutes to 1. The clock offset file is left to the cluster tests. |
| Conflicting observation | Nearly. Saving is still tested on a real store, but "not cited" is asserted on the executor's input instead of a saved result. |
| Planted bug `no-credit-reserve` | It now has two parts: a repeated write, and no reserve. @PLANTED@ |
| Control peer test removed | The mechanism is gone. The expiry test replaces it, with tests of the refusal. |
| `TestRepetitionRemovesRelaysThatCopyDifferentPeers` removed | No successor: accuracy with hidden relays and without exclusive channels is no longer tested. |

Mutations of the leader, and the number of `budgettest`'s 60 schedules that failed:

| Mutation | Failed |
|---|---|
| Half the spacing | 52 |
| No backlog of replacements | 52 |
| No reserve for stalled writes | 27 |
| No clock margin | 3 |
| A new leader ignores saved grants | 2 |
| A peer gets a release before the previous one | 0; a unit test fails |

`budgettest` missed both defects of the leader. It restarts one prober at a time, and a prober has the same delay to every peer.
