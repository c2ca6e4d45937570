# client-10: findings stated as exact, and biased lifetimes

**Found by** an earlier model-run audit, which recorded it in findings-as-bounds.md.

**Exact findings (fixed).** On 5 of 6 simulated networks of 30 peers with one hidden peer, the sweep detected none, and the largest component was stated
as exact although it was too small. A hidden peer with one link relays nothing, so no sweep can exclude it. Every finding now has its bounds.
`TestFindingsAreBoundsWithoutDetectedHiddenPeer` fails without the fix. Two tests that expected exact values now expect bounds.

**Old refusals (fixed).** See client-1.

**Lifetimes (fixed).** With consecutive sweeps `trend` overstated the mean lifetime nearly twofold. Comparing each link of a map with the truth and with the next map showed
that closures are seen: they are absences. The missed ends were those of peers that depart during a sweep. Such a peer has passed calibration and is `unknown`, so it counted as
not measured, and in the map after that it had no links left to lose. Reused channels make this common, because the instant is 15 to 30 minutes after calibration.

The links of a peer that becomes `unknown` now count as ended, unless the map after that still has them. Mean lifetimes in hours, from five simulated sweeps of 150 peers, one seed each:

| Reused channels | Between sweeps | Truth | Before | After |
|---|---|---|---|---|
| No | 0 | 0.778 | 1.382 | 0.781 |
| No | 15 min | 1.086 | 1.177 | 1.104 |
| Yes | 0 | 1.004 | 1.877 | 1.089 |
| Yes, a fifth of the churn | 0 | 5.451 | 9.641 | 5.791 |
| Yes, a fifth of the churn | 1 h | 5.547 | 6.078 | 5.626 |
| Yes, without departures | 0 | 4.074 | 4.011 | 4.011 |

**Cost.** No map can yet disprove the ends in the last step of a range, so a peer that the last sweep failed to measure counts as departed. `closure_per_hour` counts no such peer.
The figures of a step can change when the next map joins the range.

`TestLifetimeOfConsecutiveSweepsEqualsTruth` was the expected-to-fail test. `TestLinksOfPeerThatStopsAnsweringEndUnlessTheNextMapHasThem` covers the revision.

The bias of broadcast times and of the hidden-peer estimate has not been measured again.
