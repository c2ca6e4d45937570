# Audit of the mapper of living networks

A model-run audit and review, by an auditor that wrote none of the code. Since 2190ad8 the store, the verifier, channels, the budget,
the engine, timing batches, the prober and the directory reader had changed. A *keeper* is a hidden peer that keeps channels
longer than the reachable peers do. The audit did not end clean: see [open faults](#open-faults).

## Promises and checks

A separate Python client recorded its requests to every coordinator during each run with real processes. It read maps and
acknowledged observations, and withdrew each map, preferably while a member was failing. A separate checker read that record, the
snapshots, `truth.jsonl` and `report.json`. It detected each of 28 corruptions of a passing run.

| Promise | Check |
|---|---|
| Saved | No acknowledged observation answers 404 or differs between members; the harness's read-back; a read-back from each member after a power loss |
| Two probes | Different batches, probers and observations, on both sides of the instant and inside the window |
| Snapshots | One checksum for each number; numbers rise; no read of the latest is below one that returned earlier |
| Withdrawals | Every later read states the withdrawal, or that the status is unconfirmed |
| Budget | The peers' counters: no drop outside the allowance, no disconnect, no injection rate above the limit |
| Never guess | No false link, absence or alias; no peer mapped twice; unobservable peers are unknown; the verifier rejects nothing |
| Map conditions | Recall of stable links, coverage of the delay bounds, a horizon of 10 s |
| Faults cost only time | No panic, logged error, refusal, false alarm or endless sweep |

## Runs

Generated networks had 12 to 5,000 peers, with hubs, clusters, up to 70% hidden peers, up to 30% churn an hour, links of up to 2 s
and flood limits from 3. Families added keepers, hidden flood limits, minority expiries, cancellations and drains. Faults were timed
for the truncation test, the choice and injection of canaries, renewals, the wait for reused channels, publication and second sweeps.
Each run with real processes used one 8-core machine, mostly shared with other runs and at first heavily overloaded.

| Commit | Real processes | Simulated | Further runs |
|---|---|---|---|
| 4a85625 | 40 | 774 | 11 of `campaign` |
| 8c19c19 | 30 | 2,249 | |
| 5a707ba | 5 | 406 | 900 of `campaign --simulated`: 4 false links, 1.8 expected |
| d4e0cda | 28 | | One power loss under five clusters: all 1,787 acknowledged observations and 10 maps were on each member |
| 6afaecf | 18 | 1,096 | 500 of `campaign --simulated`; one at full size |
| c78f45d | 17 | 570 | 15 of `campaign` |
| 60e0c6f | 22 | 2,205 | One at full size; the README and the deployment page |
| de11941 | 14 | 1,660 | One at full size |
| 233b802 | | 188 | |

The 174 runs with real processes had 796 applied faults and 309 maps, with no false link or absence and no drop outside the allowance.
None of 173,492 acknowledged observations was lost. All 213,402 map reads agreed with the checksums and with the 129 withdrawals;
10 lacked a withdrawal and were marked unconfirmed. Three maps missed the recall target. The driver stopped four slow runs unchecked.

The full-size runs were `living.yaml` with the faults of `faults.yaml`. They met all map conditions in 199, 215 and 236 s.

## Fixed defects

| Defect | Trigger | Cause | Fix |
|---|---|---|---|
| Up to 132 false links, in 12 of 69 runs | Keepers with an expiry of 65 to 120 s | Late canaries had expired at the keepers too, and passed | 823616e, in part |
| 2 to 11 false links, in 5 more of those runs | A keeper joins after the fills | The risk was not counted | bb8ff74, by refusal |
| 32 false links after 400 leaks | Probers are cut off during a repetition of the canaries | Leaks that could not be judged counted as explained | 60e0c6f |
| Later canary tests pass without an injection | `--reused-channels` | A stale verdict | dfe3851 |
| Drops between peers | Keepers | Exclusive batches counted no copier | f761d89, in part |
| Peers lose all their links, in 12 of 111 runs | A minority has a shorter expiry | Late renewal came too late for them | 823616e, in part |
| A sweep stays in discovery for 70 minutes | The same, with churn | Departures counted as gain | 4cd2d8e |
| 61 of 621 sweeps do not end in an hour | Mostly low budgets | After the first row's fix, new canary seeds took every release | 61efa0d, 6afaecf: 0 of 621 |
| Missing links, and twice the map time | A machine that always lags | Timing batches displaced the last second proofs | 5a707ba, 840d9cd |
| A refusal for too few probers | All processes pause for 70 s | The pause counted as time without probers | Passes on de11941 |
| The harness fails a healthy sweep | A leader change while channels are prepared | It forgot the alarm | 47fd316 |

Wrong refusals by the circuit breaker, on networks with silent peers, were fixed before the auditor reported them.

## Open faults

All arise under default settings, unless stated. Counts are of the 4,053 simulated runs, with 5,502 maps, of the last three commits.
Those had no false absence, disconnect, false alarm or endless sweep.

| Fault | Frequency | In the docs |
|---|---|---|
| Keepers with an expiry of 65 s, against 60 s, pass the canaries | 2 of the 267 runs with expiries of 65 to 120 s had 11 and 28 false links | Yes |
| Canaries miss a keeper with few links | One run had 3 false links. With two reachable neighbors it is always missed. | Yes |
| Under `--reused-channels`, a keeper without a link during the fills passes for a link | 1 of 330 runs | As a keeper that joins |
| A link reopens around the instant | 6 links, where the maps stated 5.4 | Yes |
| Keepers cause drops | 2 of 881 runs. A repeated earlier case also closed a link. | Yes |
| Keepers and churn together are refused, after about 15 minutes | 363 runs | Yes |
| A hidden peer's lower limit gives drops outside the allowance. In the cases examined, slow links spread a test frame, or the test missed the peer. | 7 runs. Two earlier runs closed a link. | Yes |
| Recall is below 99.9%. The large losses are withheld links, in `degraded` maps. | 19 runs; one `good` map had 96%. One real map withheld 46%. | Withholding only |
| Delay bounds cover under 95% | 28 runs, all with at most 18 links | Yes |
| Faults during the flood tests leave a budget of 3 | One earlier sweep of 480 peers took 1,623 s | Yes |
| The verifier rejected a link that inference accepted | Once in 12,703 maps, at 8c19c19. The cause was not found. | No |

The scenarios below showed these faults, and are in `journal/audit-living/` at 1cbd5af. Any change of timing can move a fault to another seed.
[The next audit](audit-pacing.md#open-faults) lists the faults that remain, with their scenarios.

| Fault | Scenarios |
|---|---|
| False links through keepers | `finite-1010017`, `finite-1010828`, `rules-1110544`; `reuse-1010274` with `--reused-channels` |
| Drops | `keep-950036`, `low-1110116`, `rules-950112` |
| Refusal; reopened link; low recall; budget of 3; the verifier's rejection | `keep-950304`; `mix-2190086`; `mix-1020327`; `mix-820228`; `finite-870097` |

The docs state three more faults, which this audit did not test: parallel slow paths can leave a false link on go-ethereum; a copier's path
that shortens, a sudden rise of jitter or an unseen clock asymmetry can cause drops; and an unresolved alias can exceed the budget.
Diverged stores, second clusters and crawlers' directory formats were not tested either.

## Review of changed fault tests

| Change | As strict as before? |
|---|---|
| Five fence tests removed | The mechanism is gone, and with it the availability that they required. The successor requires the wait and tests both remedies. The random schedule with members down is unchanged, and the exhaustive search is new. |
| Upgrade test | Yes. It adds a third release. |
| `budgettest` | Yes. The seeds and faults are unchanged, and it now requires an exclusive batch. |
| Two clusters, the scorer's allowance, the receipt model, keepers, the changed delay | Stricter |
| Vanished member | Stricter: it checks every second. |
| Briefly disconnected peers | It had lost the case of a disconnection from the start, which failed. That case is back. It now expects a relay estimate above zero, because those peers do relay unseen. |
| Redialed links | Its workload changed, and it did not compare the map with the truth. It does now. The old workload gave right maps on four seeds. |
| Refresh under high churn | The absolute limit fell from 22 to 20 s. The relative one is weaker, 1 instead of 2/3, because static sweeps are now refreshed too. |
| Noisy timing, shared queues | Those mechanisms are gone. The successors require that timing batches end, and 95% coverage with eight kinds of queue. |
| Cluster fixtures and the time-limit test set `max_link_delay` | Yes. Without it their faults would precede the first batch. |
| Planted bug `no-credit-reserve` ends at 90 s | Yes. The checker has less time to find the same error. |

## README and deployment page

On a clean clone, `make demo`, `gossiplab serve` and `go install` worked. With a build of the same commit, `gossiplab run living` met all map
conditions in 156 s, and the steps of the deployment page worked, with a loopback address for each node and without systemd: credentials, a first sweep,
adding and draining a prober, rolling restarts, both remedies for a lost member, moving a member, backup and restore.

## Lessons

- The shipped scenario's keeper never expires a channel. The worst defect needed a finite expiry, and hardly any fault.
- The fix of that defect stalled a tenth of the sweeps of `campaign --simulated`. Run that campaign after each change to canaries.
- Random faults almost never overlapped a withdrawal. Only a family with a coordinator fault every 17 s reliably produced stale reads.
