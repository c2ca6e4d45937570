# First check of the promises after 07b5534

A model-run tester that wrote none of the code read the new mechanisms for ways to break them, and tried the likeliest. [The review](promise-review.md) lists the promises.
The programs were those of `8e788fa` to `84757d1` unless a row says otherwise. The machine was heavily loaded, so no time here is a measurement.

## Finds

| Find | Kind | State |
|---|---|---|
| [map-91](bug-map-91.md): a peer goes offline after both of its probers have failed, and keeps its 7 links in a `good` map | Wrong map | Fixed, except for absences of up to 4 s |
| An opt-out that is added while the directory is unreadable does not stop the mapping of hidden peers | Leak | Fixed: `TestOptOutIsSavedWhileTheDirectoryIsUnreadable` |
| With one prober left, three void cut rounds refuse the sweep and blame the peers | False refusal | Fixed: `TestSweepSurvivesFaultAtAnyMoment/one_prober_left` |
| [map-90](bug-map-90.md): a retry clears a link that opened beside a keeper | Wrong link, within the stated risk | The risk is fixed, and the link is still published |
| [budget-90](bug-budget-90.md): a joiner relays two fills in one second | Drops | Open |
| The drops of `living` with 50 peers and seed 144 | Drops | The documented limits did not cover them. They are [budget-60](bug-budget-60.md), which is fixed. |
| Inferred links of small or dense networks: 1,153 of 1,174 were right in 50 small maps, and 1,146 of 1,173 in 5 dense ones. Each map estimates at least 99%. | Optimistic estimate | Open |
| A dense sweep of `84757d1` was refused with 0 of 1,452 links, after all processes restarted between its instant and its second proofs | Refusal | Not traced. Two such runs of a later commit published, one after 2,436 s with 65% of the links. |
| A new sweep reports the stage `discover` for its first second | Status | Fixed in `1948a47` |

## Real processes

Each run but the last had 3 coordinators, 4 to 6 probers and 90 to 200 emulated peers, with an expiry of 20 s and an ignore duration of 40 s. None had a flood drop, and no scored map had a false link or absence.

| Run | Result |
|---|---|
| Random faults under concurrent clients, with `--retention=60s`: 44 faults, 9,762 requests, 211 commands, 834 acknowledged observations | No violation in the recorded history. One sweep was cancelled by a client, and two published. |
| Maps of `8c0d70b` and `07b5534`, a rolling upgrade in mid-sweep, two new maps, pruning, 8 kills of the leader or of all coordinators from 25 s after a map with `--retention=30s`, a wiped disk, and 6 restores of full and chained backups | 88 audits of a map on a member, with 3,458 reads of cited observations. On every upgraded member the snapshot and its archive kept their bytes, both verified, and every id resolved. |
| The member of `07b5534` in that cluster | It serves a new map, and an archive of it that fails verification. After its upgrade, and from its backup, the map is whole. |
| A leader cut off with two probers for 40 s. Then no leader, and a new one beside a paused, a cut-off and a stalled prober. | Every stable link |
| A cancellation just after two probers were cut off | No message from 15 s later on. The next sweep started at once. |
| A prober restarts during 31 s without a leader | A `degraded` map with 93% of the stable links, before `c57eadc` |
| A restore while two cut-off probers renew | Those sent nothing 12 minutes later. The new sweep stayed in `back-off` until then, and had every stable link. |
| An opt-out that is added and removed in mid-sweep, and then a leader change | Status `opt-out` |
| An opt-out while the directory is down | Not noticed. With the fix, status `opt-out` after 13 batches and two leader changes. |
| Hidden peers, with a leader change during the wait and one after the instant | All 72 inferred links were right, and their observations resolved after pruning. The data set had no id, address or prober name. |
| The store of a real `living` map, without probers: a transfer to two empty members, a kill of all in mid-pruning, and a restore of 4 chained backups (341, under 1, 50 and 19 MiB) | The archive kept its bytes, the map verified, and 60 sampled ids resolved. An incremental backup without its base was refused. |

## Simulated campaigns

Each network was drawn from its seed. The bound is the 99% Poisson bound of the summed `expected_false_links`. No map had a false absence or invalid evidence.

| Networks | Seeds from | Sweeps, with faults | Refused | False links | Expected, bound | Sweeps with drops |
|---|---|---|---|---|---|---|
| 30 to 140 peers with NAT, keepers, small pools, outages and aliases | 910000 | 564, 292 | 17 | 7 | 6.8, 13 | 1 |
| Aimed: keepers of degree 2 or 3 under link churn; or outages, and faults in the control stage | 920000 | 238, 119 | 5 | **12**, of which 7 are map-91 | 3.8, 9 | 1 |
| Aimed: up to 20 outages an hour, and most probers fail in the control stage. With a first, stricter fix of map-91. | 940000 | 89, 89 | 10 | 0 | 0.13, 1 | 0 |
| Dense keepers, about 1,600 peers | 930000 | 8, 7 | 3 | 0 | 0.25, 2 | 0 |
| The first row again, on `211c2da` with all fixes | 950000 | 249, 128 | 4 | 1 | 3.7, 9 | 0 |
| The outages of the second row again, on `211c2da` | 960001 | 195, 195 | 6 | 0 | 0.28, 2 | 0 |
| Cut layers: 20 to 79 listed nodes, restarts, stalls and up to four faults | 93000 | 300 | 5, of which 4 are fixed | 1 | 0.83, 4 | 0 |

The first row's false links were two keepers (3), a keeper and a link that opened or closed (3), and a reopened link. Both sweeps with drops are budget-90.
Two dense sweeps were refused for `max_false_links`, at 50% link churn an hour. A few `good` maps of small networks lacked one stable link.

## Changed tests

- The known-bug test of sweep-36 accepted any refusal for the evidence, so also that of a sweep that proves nothing. It now requires some proofs. Its seed publishes an incomplete map again.
- `9766233` simulates `TestExtendedTestFindsTheLowerOfTwoHiddenFloodLimits` for 33 minutes instead of 28. It is as strict about the budget, the drops and the end of the flood tests.
  It no longer requires a batch within 28 minutes, and so accepts that the larger supply of pairs costs 5 minutes at the lowest budgets.

## Not covered

- Several machines, power loss, disk errors and clock steps; series; real go-ethereum nodes.
- Warm followers were only read and used in the leader changes above. No map was compared with a cold replay of the same events.
- The search for ids in data sets did not decompress the Parquet tables.
- The campaigns' networks are small.
