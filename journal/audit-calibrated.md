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

| Runs | Result |
|---|---|
| 40,283 simulated, with 164,608 scheduled kills, pauses and partitions, and with cancellations and drains | 46,713 maps with 7.1 million links. No panic, false absence, disconnect or dependent proofs. 11 false links, where the maps stated 28 expected. |
| 128 with real processes, each on one machine, with 558 scheduled faults of all kinds | 128 maps with all 118,993 stable links and no false one; 41,884 acknowledgements, none lost; 4,092 consistent reads; no drop. The driver stopped 21 runs after 330 s, unchecked; each was still saving batches. |
| 7 power losses of a machine that ran a whole cluster under load | All 4,415 acknowledged observations, and the 9 published maps, were on each coordinator. |

## Defects

| Defect | Trigger | Cause | State |
|---|---|---|---|
| Drops between peers, 16 messages in a second at a limit of 10 | Everything restarts while four batches are unchecked | Their results had no echoes, so every peer counted as silent, and no release waited for its spread | Fixed |
| A sweep never ends | One prober is cut off for 12 s | It returned with connections outside its shard, had no ranks for them, and failed each release write forever | Fixed |
| `simulate --verify` rejects a correct map | A leader fault | It missed events that were saved but not yet applied | Fixed |
| 18 messages from all probers at a limit of 10, then a refusal | A prober pauses for 26 s during calibration | An alias claimed its peer while the first id was unreachable, and both were tested | Fixed |
| One message too many from all probers, in 8 of 2,435 runs | The auditor's own fix of the row above | The delayed claim rested on a lookup from before the peer had its keys | Fixed |
| Drops between peers | A leader change during calibration | The successor did not wait for a jitter estimate | Fixed |
| Drops between peers | A leader change among the first batches, and slow links | Restored batches lowered the hit reserve, although their late hits were not timed | Fixed |
| The longest expiry is taken as 60 s instead of 90 s | An outage while the longest class expires | The open tests were not awaited | Fixed |
| The circuit breaker refuses a healthy network | Most probers pause | Peers that accepted no other prober meanwhile counted as harmed | Fixed |
| Stable links are missing from 9 of 120 small maps | Partitions of under a second during the second proofs | A stalled echo looked like a changed delay, and the link was not measured again | Fixed: 0 of 120 |
| Delay bounds cover as little as 36% | No jitter | Clock drift, permanent origins and the solver's tolerance, which jitter had masked | Fixed |
| A false link, in 2 maps | A hidden peer carries the first proof, in an open batch, and the pair gets a real link after the instant | A delisted peer was not accounted for in open batches | Fixed for a delisted peer whose pairs are mostly decided |

## What remains

The counts are of the 14,785 simulated runs of the last two large rounds.

- Nine runs had 1 to 14 drops between peers. Eight had links of up to 8 s, the statistical limit that `docs/budget.md` states.
  The ninth had hidden peers and 100% peer churn, and its cause was not found.
- A peer that was never listed can still carry a first proof. Unlike the 9 reopened links, that kind is not in `expected_false_links`.
- With aliases and a fault during calibration, all probers together can exceed a limit by one message, without a drop.
- After a long outage, a flood frame can be repeated, which gives a sweep two seconds with drops instead of one.
- With fast peer churn, three sweeps were still running after 40 minutes, and one was wrongly refused as `exclusion_failed`.
  Such networks also account for most maps below 99.9% recall.

Seeded simulations were poor regression tests: the first two passed without their fixes a few commits later, because any change of
timing moves the fault. `internal/lab/audittest` tests those two causes directly. Its six seeded schedules each failed before
their fixes, and can become ineffective in the same way.

One suspicion was wrong. A second flood test after a cancellation came from the driver, which began the next sweep's exempt second too early.

## Repetition after the last fix

| Runs | Result |
|---|---|
| 931 simulated | 1,066 maps without a false link or absence. Two runs had 4 drops between peers, with links of up to 8 s and a limit of 3. One had drops on prober connections outside the exempt second. Three maps were below 99.9% recall, and one sweep exceeded 40 minutes. |
| 6 with real processes, on one busy machine | No promise was broken. One map's delay bounds covered 281 of 300 links, and the cause was not examined. |

## Review of changed fault tests

| Change | As strict as before? |
|---|---|
| `budgettest` drives the real leader | Yes. The seeds, faults, durations and assertions are unchanged, and it adds calibration, asymmetric paths and a failure if the sweep ends. The mock may copy requests, because `Send` promises not to retain them. Origins are no longer arbitrary, but only receipt tests still use planned ones, and those are outside this test. |
| `replicatest.Crash` isolates first | Yes, and needed: a clean close now sends messages that a crashed member cannot. |
| Restore tests | Stricter. A restore skips numbers by design; the tests add that none is reused and that later ones are consecutive. |
| `TestMemberReplacement` | Yes: the same three fields are compared. |
| Upgrade test | Weaker in one point: it accepted any reason for the end of the earlier release's sweep. It now requires the specific refusal. Ending that sweep is right, since its batches have other ranks. The data checks are unchanged and cover a second release. |
| Clock and 409 tests | Yes. The tolerance fell from 30 minutes to 1, and the API's 409 test is unchanged. The clock offset file is left to the cluster tests. |
| Conflicting observation | Nearly. Saving is still tested on a real store, but "not cited" is asserted on the executor's input instead of a saved result. |
| Planted bug `no-credit-reserve` | It now has two parts: a repeated write, and no reserve. With the first alone the budget held, so it still shows that the ledger is needed. |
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

`budgettest` missed the first two defects. It restarts one prober at a time, and a prober has the same delay to every peer.
