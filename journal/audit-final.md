# Final audit

A model-run audit of commit `89856bb`, by a second model that wrote none of the code. Its first pass, on `77b3dc3`, found
six defects. Five are fixed. The sixth is a documented limit on availability, and one run still fails because of it.

## Method

The Python client and checker of the [first audit](audit-faults.md), extended with TCP proxies and readers of exports,
started real processes on loopback on a shared 8-core machine: 3 coordinators unless stated, 4 to 7 probers and the
emulator. They are not in this repository. The truth and the budget counters come from the emulator, and `verify` is the
product's own. Mixed, Ring and Clock are the first audit's schedules, unchanged. Each run below ran once on `89856bb`.

| Run | Peers | Faults | Acknowledged | Maps |
|---|---|---|---|---|
| Mixed | 100 | 16 process, disk and clock faults | 291 | 4 |
| Ring | 150 | 4 cancellations on slow links | 36 | 0 |
| Clock | 100 | A leader that started one hour ahead | 60 | 1 |
| Partition | 100 | 10 partitions: leader, follower, one-way, partial, total, repeated, with and without probers | 200 | 3 |
| Five | 100 | The same with 5 coordinators and 2 erased disks | 188 | 3 |
| Schedule | 30 | 5 leader faults at the boundaries of 30 s slots | 241 | 5 |
| Cancel | 150 | Cancellation before and after a leader kill, and with a stalled prober | 8 | 0 |
| Slow cancel | 100 | Cancellation at `--max-link-delay 8s` | 0 | 0 |
| Probers | 150 | 3 added, 10 drains, 16 clock steps, 2 leader kills, a full restart | 339 | 3 |
| Full disk | 40 | A full tmpfs under 2 members and a spool, with the preallocated log space released first | 88 | 2 |
| Clock vote | 30 | A leader one hour ahead, twice partitioned from its probers | 92 | 2 |
| Late vote | 100 | Such a partition ends during a sweep request | 68 | 1 |
| Restore | 100 | A restore from backup while probers hold spooled observations | 60 | 2 |
| No probers | 100 | A leader without probers for over 60 s, then SIGTERM of each coordinator | 8 | 0 |
| Outage (**fails**: finding 6) | 100 | A 28 s stall with a 37 s pause; replacement of a paused leader | 153 | 2 |

## Promises

| Promise | Result |
|---|---|
| An acknowledged observation survives | All 1,832 IDs were read back, identical on every coordinator. Restore counts only those after the restore. |
| Two independent probes, no false link, no false absence | Held in 28 maps. Every stable link was published. |
| Delay bounds cover 95% | The lowest coverage was 95.5%. |
| Snapshot N never changes, and the latest never decreases | Held over 25,798 requests for the latest, 404 and 503 answers included. |
| Exports and verification during faults | 12,638 responses. All 1,564 verifications passed, and no export changed. CSV and GraphML had the links of the JSON. |
| Budget | No flood drop. Both peak rates were at most 10, at a lag p99 of at most 3.8 ms. |
| Clocks do not corrupt published times; no slot is doubled or silently skipped | Held. |
| A full disk | Both members reported `disk_full`, and the sweep was published once space was freed. |
| A drain survives a leader change | Held. |

## Findings

| | Defect on `77b3dc3` | Status |
|---|---|---|
| 1 | **A restore reused batch IDs** (confirmed). A stale spooled observation took the ID of a new one, which was acknowledged but not stored. The published map failed `verify`. Reading IDs back did not detect this. | Fixed in `5ba0e07`; Restore passes. `SaveObservation` still does not compare a conflicting record. |
| 2 | **A leader without probers set cluster time alone** (confirmed). A partition of 2 s gave a map dated one hour ahead. | Fixed in `5ba0e07`; both vote runs pass. |
| 3 | After that, the leader skipped slots without a record (confirmed). | Fixed in `5ba0e07`. Clock vote passes, but no longer moves the time backwards, so this fix was only read. |
| 4 | A saved cancellation answered 503, because settling took as long as the API's timeout (confirmed). | Fixed in `5ba0e07`; it answers 204 after 6 s. |
| 5 | An unreadable previous snapshot restarted the leadership indefinitely (by reading). | Fixed in `5ba0e07` (by reading). |
| 6 | A leader that has a quorum but no probers does not step down, so every sweep is refused although the followers have probers (confirmed). | **Open**, and stated in `docs/architecture.md`. It gives no wrong answer. |

`5ba0e07` adds no regression tests. On `77b3dc3`, a leader kill next to a cancellation delayed the next sweep's first
release by 63 s, and a stalled prober delayed it by 35 s. `docs/budget.md` describes both waits.

After this audit, finding 6 and the comparison in `SaveObservation` were [fixed](leadership-transfer.md), and findings 2
and 3 got regression tests. The audit's runs were not repeated for these changes.

## Not covered

- Power loss, more than 150 peers, TLS and tokens, peer churn, hidden relays, slow probers, retention, log compaction,
  full-store transfer, go-ethereum, the analysis and the web page. The proxies delay bytes; they do not drop packets.
- Read: most of `coordinator`, `execute`, `archive` and `api`, and the restart rule, reads and writes of `replica`.
  Not read: `infer`, `sweep`, `plan`, `delay`, `verify` and the emulator.
