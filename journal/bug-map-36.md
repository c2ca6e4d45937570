# map-36: two non-expiring relays on one pair are published as a link (open)

**Found by** a model-run tester, when the tests of the fill rounds were ported to channel pairs.

**Symptom.** On 30 peers with 300% link churn an hour (simulated, seed 4063), a relay has no link during the fills, and then gains both neighbors of another one.
The old relay carries the control channel and the fresh one the filled channel. The map is `good`, states 0.004 expected false links, and has one.
The fill rounds withheld this pair, because they discarded every link that was newer than a baseline, at the price of 5% of all links.

**Tried.** The two paths took 95 and 86 ms. The change of a true link's transit has a standard deviation of 4 to 6 ms at a jitter of 2 ms, so that is 2 deviations.
A sequential test (repeat above 1.7 deviations, up to four pairs, withhold above 3.3 in the mean) did not catch it either, and lengthened small sweeps by over 100 s. It was dropped.
The test at 4 deviations stays. [Channel pairs](channel-pairs.md) has the estimate that covers the rest.

**Test.** `TestKnownBugTwoKeepersOnOnePairArePublishedAsALink` (lab/calibrationtest).
