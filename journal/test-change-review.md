# Reviews of test changes

A model-run review, by a model that wrote none of the changes. Runs were on a shared 8-core machine.

## The small go-ethereum map: 32 to 120 links (`7bdc138`)

**Stricter on delay coverage, false links and false absences; looser by one link on recall.**

The thresholds did not change. The probability of passing the coverage check, computed for independent links:

| True coverage | 99% | 98% | 95% | 93% | 90% | 85% |
|---|---|---|---|---|---|---|
| 32 links, 1 miss allowed | 95.9% | 86.6% | 52.0% | 33.4% | 15.6% | 3.7% |
| 120 links, 6 misses allowed | 100.0% | 98.9% | 60.6% | 25.7% | 3.8% | 0.1% |

So the old test was wrong: it failed a correct mapper in 4-13% of runs. But 99% recall meant every one of 32 links, and
permits one missing link of 120. A defect that loses exactly one link passes unless this network must be mapped whole.

## The cancellation budget test: 24 to 150 peers, cancelled during the first release (`683bf79`)

**At least as strict, but an unreliable detector of the defect that it is for.**

`TestSweepAfterCancellationKeepsTheBudget` kept its assertions, and the new workload is closer to the one that flooded in
the [first audit](audit-faults.md). The report that it fails before the fix was not reproduced. On the parent of `77b3dc3`:

| Test | Runs that detected the defect |
|---|---|
| Old | 0 of 3 |
| New | 0 of 3 |
| New, with the audit's `max_link_delay` of 1.5 s instead of 3 s | 1 of 3, with 103 flood drops |

The last variant passed 3 of 3 runs on the fixed code. The defective code waited 2 x `max_link_delay` + 1 s, so the flood
needs a release that spreads for longer than that, and its origins are random. Only a test of the wait itself is certain
to fail.

## The compaction tests' Raft tick (`43cf86f`)

**As strict as before: their tick did not change.**

The commit was reported as shortening it from 50 to 20 ms. Since `08deefb`, `replicatest.NewCluster` had set 20 ms for all
in-memory clusters, and the commit moved that line into `newCompactingCluster`. It stays at 20 ms, which is the original
value and leaves less time before an election. At 50 ms the package passes too (one run, with 12 random-fault seeds).

What the commit did change, without a recorded reason, is that the other in-memory clusters went from 20 ms to the
production default of 50 ms, and that one attempt to confirm a leader may take 500 ms instead of 200 ms. It changed no
existing assertion, and confirmation is still retried for one minute.

## The changes from `6429855` to `f922bf2`

Judged from the diff. Tests that were both added and changed in this range were not reviewed.

| Change | Verdict |
|---|---|
| `TestRedialedLinksAreEstimatedAndWithheld` | The refusal is right (map-15), but dropping `checkMap` was **weaker**. It is restored, except for published links that were closed at the instant, which the raised limit permits. |
| The scorer's false absences, and its tests | Stricter (map-7). Recall counts the same links. |
| `TestBudgetHoldsAtPeersThatJoinOrGainLinks`, go-ethereum deployments | Stricter: exclusive channels too, and a budget assertion. |
| `TestStoresOfEarlierReleasesOpenWhole`, `TestCreditIsNotReusedSoonerOnAMeasuredPath`, `TestUnmeasuredPeersAreNotIsolated`, `TestEverySignOfMissingLinksGivesBounds`, `TestComparisonAndTrends` | The old expectation was the bug (map-5, budget-9, client-2, client-10). The new one is as exact. |
| The replica search | As strict. The old searches keep their bounds, and the new exemptions need a move or a restore. |
| Fixtures of the wallet, executor, calibrator, gauges and budget tests | No assertion changed. |
| Simulator and `geth/testnet` | Only optional faults and a meter were added. |

## Changes for version 4 of the proof rules and the extended flood test

A model-run reviewer who wrote none of them compared the tests with those of 8281a10.

| Test | Verdict |
|---|---|
| `runSweeps` in lab/calibrationtest | **Weaker.** On reused channels its limit of virtual time rose from 30 minutes by 170 s, the cost of budget-5, although only three tests needed that. |
| `TestSlowStartOfDiscoveryDoesNotEndTheBaseline`, `TestOutageAfterTheInstantRepeatsItOnlyIfTheRiskRequires` | Their purposes hold, but their limits are **looser**: 205 s for 100 s, and 24 s for 20 s. |
| `TestSilentPeerIsUnknownAndIsolatedPeerIsMeasured` | 99 s for 90 s, with the same slack. It still detects a wait for the stall timeout. |
| The fault schedules of lab/budgettest | As strict for the cores, but they **no longer run** the prober's daemon, its spool or the control connection. |
| `TestKnownBugMissedHiddenFloodLimitClosesLinks` | It had lost its former workload, which is restored beside the new one. |
| `TestDelayBoundsCoverLinksOfHubs` | It checks 6 seeds, where the search for the symptom had up to 60. |
| `TestStarsAreUsedOnlyForHubs` | It counts planned stars, and now also requires some on the network with a hub. |
| `TestRelayedPairThatOpensAfterTheInstantIsNotPublished` | Its late link is 10-35. The former pair, 10-25, already had a link, which the second one made look changed. |
| All others | As strict or stricter, or their former expectation was the bug. |

`TestComparisonAndTrends` changed after that review. Its peer `leaf` becomes unknown and then unlisted, so two of four links end in 6 hours: 11.55% an hour (client-10).

## Changes for version 5 of the proof rules

A model-run reviewer who wrote none of them compared the tests with those of f838492, from the diffs.

| Test | Verdict |
|---|---|
| `runSweeps` in lab/calibrationtest | **Weaker.** Every sweep gets the 740 s of the second fill round, even one without fills. |
| `TestOutageOfTheCoordinatorsCountsTowardTheWaitForReusedChannels` | Its 900 s now bound the first round, and only `--max-window` bounds the sweep: **looser**. |
| `TestStaticNetworkIsMappedExactly`, `TestHiddenPathsDoNotCountAsClosedLinks` | **Weaker.** Their limits apply to an internal estimate, because the published `expected_false_links` is now an upper bound (map-10). |
| `TestRiskiestLinksAreWithheldAboveTheLimit`, `TestSlowClosedAndChangedLinksAreUndecided` | The same assertions, in a window of 100 s. New tests cover sweeps with spare time. |
| `TestOnlyOneOfTwoSimultaneousClustersStarts` | Stricter than the known-bug test that it replaces. It later gained a wait of 4 s, and so **no longer covers** a batch directly after the preparation. |
| `TestTruncationFramesCloseNoLink`, `TestExtendedTestFindsTheLowerOfTwoHiddenFloodLimits` | The old expectation was the bug (budget-19, budget-20). They check fixed seeds instead of a search, and the former counts closed links only until the first result. |
| Tests of baselines and lost control channels | As strict, with their faults moved to the second round. The waived control probe was the bug (map-16). |
| The `go test` timeouts of the Makefile | **Looser**: 50 minutes for 30. |
| `TestComparisonAndTrends` (7bbf9c0) | The old expectation was the bug: ln 2 / 6 h is 11.55% an hour. |
| `TestDelayedReleaseExcludesParallelRelays` (f838492), `TestKnownBugLinksNewerThanTheFillsStayUndecided`, d6dbe09 | As strict. |
| All others | As strict or stricter, or their former expectation was the bug. The scorer is unchanged. |

After that review, sweeps without fills regained their former limit, the outage test bounds the whole sweep by 1,670 s, and the two tests of `expected_false_links` also bound the published value, by higher limits.

These changes of the product loosen a rule or a promise:

- Version 5 verifies a link that the first baseline showed absent, and requires passes in two fill rounds instead.
- A further round starts at a risk of half of `max_false_links`, not a tenth.
- Unproved links that are newer than a baseline no longer count toward the grade.
- An outage that loses the control channels refuses the sweep if `--max-window` has no time for a third round. Its map was `degraded`.
- On go-ethereum, a link slower than about 1.2 s stays undecided, and `cost` omits the claims of a refused or interrupted preparation.

## Changes after 2b2f35d

A model that wrote none of them compared the tests with those of 2b2f35d. Its own repairs, named below, had no second review.

| Test | Verdict |
|---|---|
| `TestKnownBugUntestedLowestBudgetClosesLinks` | **Weaker.** It became a passing test on other seeds, although its seeds 0 and 12 still close 9 and 3 links. `TestKnownBugLowestBudgetClosesLinksOfAMissedPeer` now has both. |
| `TestTruncationFramesCloseNoLink` | **Looser**: 330 s for 240 s. Five of its eight cases regained 240 s. The others have their first result after 292 to 302 s. Seed 60 closes 4 links after that result, which the test does not count (budget-5). |
| `TestExtendedTestFindsTheLowerOfTwoHiddenFloodLimits` | **Looser** twice: from 240 s to 10 minutes (82fb88a, omitted above), then to 20. The longer run checks more for harm. The first result comes after 841 to 855 s, and now has a limit of 900 s. All three seeds end at a budget of 3, below the true limit of 4. |
| `TestClusteredNetworkKeepsItsLinksOnReusedChannels` | **Looser**: 1 h for 45 min 10 s. Its seed takes 49 min 24 s, and took 44 min 25 s before the fix of geth-28. It now also requires exactly two waits for channels. |
| `TestStoresOfEarlierReleasesOpenWhole` | **Weaker** for the store of 2190ad8, whose drained prober was started before the check. The three earlier stores regained their setup. |
| `TestRetriesFindAnUnusableHiddenFloodLimitAgain` | It keeps the seeds of its known-bug test and requires four refusals, but allows 6 minutes a sweep for 125 s. |
| `startDamageableMember` | Its setup write may fail on the damaged member alone. The assertions are unchanged. |
| `TestSuccessorRecordsUsageOfLatestSweep`, the wallet's tests, the fixtures with assumptions | As strict. Their setups or exact expectations follow the fixes. |
| `TestKnownBugMissedHiddenFloodLimitClosesLinks` (budget-5) | Unchanged since f838492: a search and seed 6. f68322b had removed the search, and bffa6b6 restored it. The tests with two fixed seeds were those of budget-22. |
| The six new known-bug tests | Those of client-47 and client-48 accepted any error and any excluded peer, and now require their own. That of store-34 needed a report within 5 s, and now waits for it. The other three are deterministic and require their symptoms. |

`TestSettlementWithHighTipFitsDocumentedBalance` failed once under load. It took a mining timeout of 2 s for the end of the transfers.
After a poll that is over 4 s late, a settlement repeats its steps, and that timeout then expired before the release was replaced. The default timeout is three times the interval of those repetitions.
With one RPC response delayed by 5 s the test failed with no gas used, and with 3 s it passed. The output of the failure under load was not available for comparison.
The test now waits until the pool has all transfers, keeps both assertions, and also runs with that delay.

### The fixes of map-35 and budget-23

Another model, which wrote none of them, read c47a5fd, 6b067eb and 74f216f. They only add tests, and change no existing test's assertions, limits, timing, workload or seed.

| Change | Verdict |
|---|---|
| The pool capacity of the lab's peer (c47a5fd) | As strict. Both constructors set the former constant, and only the new tests lower it. The scorer is unchanged. |
| The three sweep tests of c47a5fd | New. Each fails with the former rules of the sweep and the verifier, that of the evicting keeper with a false link on both seeds. They bypass the time limit of `runSweeps`, so only their windows of 48 to 120 minutes bound them. |
| `TestEachRenewalOfAControlChannelIsStored` (c47a5fd) | New, with exact counts. It was not run without its fix. |
| `TestControlChannelsSurviveAShortExpiryAtALowFloodLimit` (6b067eb) | New, and refused without the fixes. It requires the map conditions, which include the absence of harm, within 75 minutes. |
| `TestShortEchoOfTheFirstGapFrameClosesNoLink` (74f216f) | New. Without the fix, its three seeds close 9, 13 and 7 links. They are chosen for the repaired case, and `TestKnownBugGapFramesCloseLinksAtAFloodLimitOfOne` has two that still close links. |
| `TestSettlementWithHighTipFitsDocumentedBalance` (0a4b9ea) | As strict, by reading: the same tip, balance and exact gas, and a further case. The mining timeout now ends a second settlement, which must replace no transfer. |
| `TestFailoverKeepsTheEarlierContentOfABuffer` (1b65b30) | Stricter, by reading: the first server now sends part of the body before it fails. |
| `TestRetryPublishesAfterThePeerWithAnUnusableLimitHasLeft` (27bd045) | As strict, by reading: its fault moved into a function, unchanged. |
