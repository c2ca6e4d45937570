# Audit of the faster pacing

A model-run audit and review, by an auditor that wrote none of the code. It reused the promises, the client and the checker of
[the previous audit](audit-living.md#promises-and-checks). The checker again detected each of 28 corruptions. A *keeper* is a hidden peer
that keeps channels longer than the reachable peers do. The audit did not end clean: see [open faults](#open-faults).

## Runs

| Change since 1cbd5af | New scenario families |
|---|---|
| Shorter spacing, mixed batches | Jitter from 0 to 30 ms, links of up to 8 s, up to 85% hidden peers, up to 300% peer churn an hour |
| Earlier reuse of credits, omitted checks | Up to 13 short faults, with 2 to 8 probers and flood limits from 3 |
| Gap frames | 1 to 10 hidden peers with a lower limit, or none, with faults during the frames |
| Canaries tied to idle times | Keepers with expiries from 61 s, single keepers, keepers behind slow links, heavy churn without keepers |
| Maps despite joining keepers | Keepers with up to 100% peer churn an hour |
| Rechecks with adjacent sinks | Hubs and clusters with up to 300% link churn an hour |

| Commit | Real processes | Simulated | Further runs |
|---|---|---|---|
| 1cbd5af, for comparison | | 186 | |
| 68a79cc | 14 | 365 | |
| ca294cb | 5 | 335 | 114 of `campaign --simulated --generator stress` |
| ec8b477 | 15 | 1,206 | |
| c51b3cb | 51 | 869 | One at full size; the previous audit's 12 scenarios on five seeds each |
| ec84df5 | 12 | 544 | |
| e7a050f, the last change of code | 5 | 206 | One power loss under three clusters: all 968 acknowledged observations and 9 maps were on each member |

The 102 runs with real processes shared 8-core machines, which were heavily overloaded from c51b3cb on. They had 476 applied faults and 133 maps,
with **one false link**, no false absence and no drop outside the exemption. None of 56,091 acknowledged observations was lost. All 36,871 map reads
agreed with the checksums and the 42 withdrawals. One `degraded` map missed the recall target. One of these runs was stopped unchecked after 800 s,
and six more ended unchecked with their machines. `living.yaml` with the faults of `faults.yaml` met all map conditions in 190 s.

## Fixed defects

| Defect | Frequency | Cause | Fix |
|---|---|---|---|
| A false link, without keepers, at 5% churn an hour. The map expected 0.0001, and the verifier accepted it. | 1 of 133 real maps | The first proof was a star whose holders had become linked since their absence. The sweep found that link 6 s later, and still used the absence. The false pair then opened after the instant. | e7a050f. A replay of the saved events loses that link, and keeps 3,204. |
| A false link through a keeper with six links | 1 of 59 runs with one keeper | A new candidate explained a repeated leak | 4161804 |
| Drops among ordinary peers | 1 of 87 runs with heavy peer churn | An injection overtook a copier's slow link. The auditor had suspected a joiner, which was a second, real gap. | cc6b0f4 |
| Drops at keepers after a canary burst | 3 of 214 runs, then 2 of 112 | Only networks that counted as sparse waited for slow links | 97f7b76, 70dc7db: 0 of 53 |
| False alarms | 2 of 605 runs | The test for erratic peers counted the pairs of ordinary relays | e554f67 |
| A false alarm | 1 of 87 runs with heavy peer churn | A stalled write restarted a joiner's expiry test | c3f4252 |

Several statements in the docs were false or too strong, and ec84df5 corrects them. Nine of the previous audit's scenarios showed their
fault on none of five seeds, and are removed. No false link appeared in 106 runs with many keepers of finite expiry, or in 40 with joining keepers.

## Open faults

All arise under default settings. Counts are of the 1,413 simulated runs, with 1,239 maps, at c51b3cb and ec84df5, unless stated. Those had no false absence,
false alarm, refusal or rejection by the verifier; 331 with keepers were limited to 240 s. The families aim at these faults, so the shares overstate usual networks.
Repeating 206 of the runs at e7a050f showed no other fault, and changed their recall from 98.8% to 98.7%.

| Fault | Frequency | Could a probe prevent it? | Scenarios in [audit-living/](audit-living/) |
|---|---|---|---|
| A keeper with two reachable neighbors is published as a link | 4 of 166 runs with one keeper | Only reused channels, which are off by default | `onekeeper-4400055` |
| Canaries miss a keeper with three or four: 1 to 3 false links | 7 of those 166 | Yes, with more canaries or reused channels | `onekeeper-4400186`, `onekeeper-4400204` |
| A link reopens around the instant | 5 links, where the maps stated 5.9. On small maps with extreme churn 4, against 1.9. | No | `churn-4400017` |
| A hidden peer's lower limit goes unseen, and its links close | 3 runs. With 1 to 10 such peers: 7 of 95 runs at 68a79cc, and 8 of 94 at 1cbd5af. | In part. The frames miss a peer that is on no fastest path. | `gap-3200057`, `rules-950112` |
| Such a peer has drops outside the exemption, without a closed link | 6 more runs | Not where slow links spread a test frame | `low-1110116` |
| Recall is below 99.9%, and down to 3% at 200% link churn an hour | 46 runs, of which 45 were `degraded` | Faster proofs would withhold fewer links | `mix-2190086`, `join-4200103` with `--reused-channels` |
| After many short faults, a map lacks a few links | 9 of 403 runs at ec8b477; 0 of 69 since, but the scenario still fails | The cause was not traced | `stall-3601043` |
| A refusal for the risk of undetected relays | 1 of those 403 | Yes, with exclusive first proofs | None: it passes since the timing changed |

On five seeds of `mix-2190086`, c51b3cb published 76% of the stable links and no false one. 1cbd5af published 90% and one false link. The cause was not traced.

The verifier's rules are unchanged, so it would still accept the star of the first fixed defect. A stale absence whose new link the sweep never finds can
still support such a star, and `expected_false_links` has no term for that.

The docs state further causes of drops that this audit did not test: a round trip or a copier's path that suddenly shortens, a sudden rise of jitter,
and an unseen clock asymmetry. It did not test go-ethereum, upgrades, restores or the deployment page either. The checker does not judge the median delay error.

## Review of changed fault tests

The scorer and the shipped scenarios are unchanged. The changes to the emulated peer keep its rules.

| Change | As strict as before? |
|---|---|
| `budgettest` | Stricter. The seeds and faults are unchanged, and it adds asymmetric peer paths and mixed batches. |
| Stress generator, receipt model | Stricter: larger networks, hidden limits with slow links, and no false link in any receipt case |
| Keepers that join after the fills | Yes. On the same seeds it requires a map without a false link or absence, instead of a refusal. It sets no least recall. |
| Peer churn after an alarm | That refusal is gone. The successor requires that exactly the link that opened after the baseline is missing. |
| Keepers with a finite expiry after an outage | It no longer requires an alarm, because idle channels now exclude them. The workload and the map conditions are unchanged. |
| Late canaries are seeded again | That rule is gone. Two successors test the idle times that replace it. |
| Detection share of canaries | Not comparable: the limits rose from 65% and 90% to 93% and 98.5%, but the graph has half the peers and twice the canaries. |
| Redialed links | The least estimate fell from 0.045 to 0.03. A new test checks exactly that the fewest links are withheld. |
| Time limit of 18 s instead of 12 s | Yes. It has no fault, and the assertions are unchanged. |

## Lessons

- The worst defect appeared once with real processes, and in none of 3,525 simulated runs. That sweep had three probers on an overloaded machine, and the link's proofs were 104 s apart.
- Families without any keeper found both false alarms.
