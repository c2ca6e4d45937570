# map-2: a hidden keeper is published as a link by default

**Found by.** An earlier model-run audit, on real processes.

**Symptom.** A hidden keeper with two reachable neighbors is always published as a link in a `good` map, and one with more neighbors sometimes is.

**Cause.** It mirrors one neighbor exactly, so no canary shows it. Only reused channels exclude it, and they were off by default.

**Fix.** Reused channels are the default wherever a sweep uses exclusive channels. A stored sweep keeps its own settings.
Earlier fault tests and `make demo` name the former setting.

**Cost.** A sweep takes 13 to 45 minutes instead of 2, and links that are newer than the fills stay undecided.

**Test.** `TestKeeperWithTwoNeighborsIsNoLinkByDefault` (`internal/lab/calibrationtest`), and `TestDefaultSettingsExcludeAHiddenKeeper` with real processes.
Simulated, `hidden-no-expiry` met all map conditions on seeds 5000-5099, in 815 to 910 s.

## The assumption of a map without reused channels

Every view of such a map states it: manifests, findings, lookups, differences, exports, `verify` and the web page. It follows from the document's `settings`, so no stored
byte changes, and maps of earlier releases state it too. For a manifest, a coordinator reads the first chunk of each document once after it starts.
`TestEveryViewOfMapStatesItsAssumption` and `TestPageStatesAssumptionOfMapWithoutReusedChannels` show it.

## Side effects that were fixed

[map-3](bug-map-3.md), [map-4](bug-map-4.md), [sweep-4](bug-sweep-4.md), [sweep-5](bug-sweep-5.md), [sweep-10](bug-sweep-10.md) and [sweep-11](bug-sweep-11.md) are fixed.

On reused channels, `clustered` withheld a third of its links for their risk of having reopened. A batch uses up a channel in 1.4 s, and a seed provides one every 8 s there,
so the two proofs of a link were minutes apart. The measurement now waits for a buffer of seeded channels, and further seeds wait while exclusive batches use its first half.
`TestClusteredNetworkKeepsItsLinksOnReusedChannels` failed before. All figures are simulated.

| `clustered` | Seeds | Stable links published | `expected_false_links`, limit 0.05 |
|---|---|---|---|
| Before | 9106 | 64% | At the limit |
| Deferred seeds alone | 9106-9108 | 42-54% | |
| The buffer alone | 9106-9108 | 99.97-99.99% | 0.038-0.048 |
| Both (kept) | 9106, 9109-9111 | 99.97-99.99% | 0.035-0.040 |

| One seed with `--reused-channels` | Without the buffer | With it |
|---|---|---|
| `observatory` at 3,000 peers | 821 s, 98.9% of the instant's links | 991 s, 98.7% |
| `living` at 3,000 peers | 1,785 s, 6.4% of the proved links newer than the fills | 2,206 s, 7.5% |
| `low-budget` | 1,177 s | 1,376 s |
| `supernodes` | 2,641 s, 99.99% of the stable links | 3,823 s, 99.4% |

The last two use up the buffer, which then only delays the later seeds. It is therefore omitted unless it can hold two proofs of each link,
and `supernodes` takes 2,654 s with all stable links. These figures precede the second discovery of [map-7](bug-map-7.md), with which the test still passes.

## Remaining side effects

- `living` is `degraded` by its second baseline, and `observatory` misses 99.5% of the instant's links.
- `supernodes` uses up its supply and waits again between proofs.
- At extreme peer churn no peer of the baseline is left, and the refusal comes only after two hours.
- Of 122 simulated sweeps with random faults (seeds 8100-8199), 11 were stopped after an hour, all at flood limits of 3 to 5. Six maps lacked stable links ([sweep-24](bug-sweep-24.md)).
- Full-size `observatory` and `living` have not run on real processes under this default.
